// Signs in, and shows the server's HTML for the path after the #.
// The token travels in a header, never a cookie: a cookie would also go to every other port of the host.
"use strict";
{
  const REFRESH_MS = 10_000;
  const RETRY_MS = 2000;
  const SLOW_MS = 5000;
  const TIMEOUT_MS = 20_000;
  const [main, nav, form, problem] = ["main", "nav", "#sign-in", "#problem"].map((s) => document.querySelector(s));
  const listView = { search: "", order: "rank", only: "" };
  const tabs = new BroadcastChannel("token");
  let loading, timer, shownPath, shownAt;

  // With a page on show, any trouble means that it is out of date.
  function say(text) {
    const stale = Boolean(text && main.firstChild);
    problem.textContent = stale ? `${text} What is shown is out of date: it is from ${shownAt.toLocaleTimeString()}.` : text;
    problem.hidden = !text;
    main.classList.toggle("stale", stale);
  }

  function clear() {
    main.replaceChildren();
    shownPath = undefined;
    document.title = "Switchback";
  }

  function signOut(why) {
    loading?.abort();
    clearTimeout(timer);
    sessionStorage.removeItem("token");
    clear();
    main.removeAttribute("aria-busy");
    nav.hidden = true;
    form.hidden = false;
    form.token.focus();
    say(why);
  }

  // Changes only what differs, so that focus, selected text, open sections and scrolling outlive a refresh.
  function patch(parent, fresh) {
    const key = (node) => `${node.nodeName} ${node.id ?? ""}`;
    const wanted = [...fresh.childNodes];
    const keys = new Set(wanted.map(key));
    let at = parent.firstChild;
    const drop = () => {
      const next = at.nextSibling;
      at.remove();
      at = next;
    };
    for (const node of wanted) {
      const kept = node.id ? [...parent.children].find((child) => key(child) === key(node)) : null;
      while (at && (!keys.has(key(at)) || (kept && !at.id))) drop();
      const old = kept ?? (at && key(at) === key(node) ? at : null);
      if (old && old === at) at = at.nextSibling;
      else parent.insertBefore(old ?? node, at);
      if (old) update(old, node);
    }
    while (at) drop();
  }

  function update(old, node) {
    if (old.nodeType !== Node.ELEMENT_NODE) {
      if (old.data !== node.data) old.data = node.data;
      return;
    }
    for (const name of old.getAttributeNames()) if (name !== "open" && !node.hasAttribute(name)) old.removeAttribute(name);
    for (const { name, value } of node.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value);
    if (old.localName === "block-grid") old.refresh();
    else patch(old, node);
  }

  function show(path, html) {
    const fresh = Object.assign(document.createElement("template"), { innerHTML: html }).content;
    arrangeList(fresh);
    labelCells(fresh);
    if (path === shownPath) patch(main, fresh);
    else {
      scrollTo(0, 0);
      main.replaceChildren(fresh);
    }
    for (const [id, value] of Object.entries(listView)) {
      const control = document.getElementById(id);
      if (control && control.value !== value) control.value = value;
    }
    [shownPath, shownAt] = [path, new Date()];
    document.title = `${main.querySelector("h1").textContent} · Switchback`;
  }

  // On a phone, a wide table has no head, and each cell says what it is.
  function labelCells(root) {
    for (const table of root.querySelectorAll(".stacked")) {
      const names = [...table.tHead.rows[0].cells].map((cell) => cell.textContent);
      for (const cell of table.querySelectorAll("td")) cell.dataset.label = names[cell.cellIndex];
    }
  }

  function arrangeList(root) {
    const list = root.querySelector(".experiments");
    if (!list) return;
    const phrase = listView.search.toLowerCase().trim().replace(/\s+/g, " ");
    const by = (row) => row.dataset[listView.order];
    const rows = [...list.children].sort((a, b) => by(a).localeCompare(by(b), "en", { numeric: true }));
    for (const row of rows) {
      // Nearly every headline has "ship" and "it" somewhere, so it must have the words together.
      const tags = [row.dataset.name, row.dataset.clusters, ...[...row.querySelectorAll(".badge")].map((badge) => badge.textContent)];
      const tagged = phrase.split(" ").every((word) => tags.join(" ").toLowerCase().includes(word));
      row.hidden = !tagged && !row.querySelector("p").textContent.toLowerCase().includes(phrase);
      row.hidden ||= Boolean(listView.only) && !("troubled" in row.dataset);
    }
    list.replaceChildren(...rows);
    // What was searched for comes right under the box.
    root.querySelector("#attention")?.toggleAttribute("hidden", Boolean(phrase || listView.only));
    root.querySelector("#no-match").hidden = rows.some((row) => !row.hidden);
  }

  async function load() {
    const key = location.hash.match(/^#key=([\w-]+)$/); // From `switchback page`.
    if (key) {
      sessionStorage.setItem("token", key[1]);
      history.replaceState(null, "", "#/");
    }
    const token = sessionStorage.getItem("token");
    if (!token) return signOut("");
    loading?.abort();
    clearTimeout(timer);
    const { signal } = (loading = new AbortController());
    const path = location.hash.replace(/^#\/?/, "") || "experiments";
    form.hidden = true;
    nav.hidden = false;
    for (const link of nav.querySelectorAll("a")) {
      link.ariaCurrent = (link.hash === "#/fleet") === /^(fleet|clusters)/.test(path) ? "page" : null;
    }
    if (path !== shownPath) main.setAttribute("aria-busy", "true");
    if (problem.hidden) timer = setTimeout(say, SLOW_MS, "The server is slow to answer.");
    let failure = "";
    try {
      const response = await fetch(`v1/pages/${path}`, {
        headers: { Authorization: `Bearer ${token}` },
        signal: AbortSignal.any([signal, AbortSignal.timeout(TIMEOUT_MS)]),
      });
      const body = await response.text();
      if (response.status === 401 || response.status === 403) return signOut(JSON.parse(body).error.replaceAll("`", ""));
      // A path with .. could reach JSON, in which users' text is not escaped.
      if (response.headers.has("Switchback-Page")) show(path, body);
      else failure = response.ok ? "There is no such page." : JSON.parse(body).error.replaceAll("`", "");
    } catch {
      if (signal.aborted) return;
      failure = "This server is not answering. Any other server has the same pages.";
    }
    loading = undefined;
    if (path !== shownPath) clear();
    say(failure);
    main.removeAttribute("aria-busy");
    clearTimeout(timer);
    timer = setTimeout(() => document.hidden || load(), failure ? RETRY_MS : REFRESH_MS);
  }

  form.addEventListener("submit", (event) => {
    event.preventDefault();
    sessionStorage.setItem("token", form.token.value.trim());
    form.reset();
    load();
  });
  main.addEventListener("input", ({ target }) => {
    listView[target.id] = target.value;
    arrangeList(main);
  });
  // A hidden tab asks for nothing, so what it has is old when it comes back.
  document.addEventListener("visibilitychange", () => {
    if (document.hidden || !form.hidden || loading) return;
    if (new Date() - shownAt > REFRESH_MS + SLOW_MS) say("Refreshing.");
    load();
  });
  // A link that is opened in a new tab has no token, so that tab asks the others.
  tabs.addEventListener("message", ({ data }) => {
    const token = sessionStorage.getItem("token");
    if (data.asks && token) tabs.postMessage({ token });
    else if (data.signsOut) signOut("");
    else if (data.token && !token) {
      sessionStorage.setItem("token", data.token);
      load();
    }
  });
  if (!sessionStorage.getItem("token")) tabs.postMessage({ asks: true });
  document.querySelector("#sign-out").addEventListener("click", () => {
    tabs.postMessage({ signsOut: true });
    signOut("");
  });
  addEventListener("hashchange", load);
  load();
}
