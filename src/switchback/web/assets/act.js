// Pause, Halt and Resume. Only a click on this page's own dialog sends one, with the token in a header, so
// another site can neither send one nor borrow the token. Only receipts say that anything is on control.
"use strict";
{
  const POLL_MS = 1000;
  const PATIENT_LOOKS = 3; // A sound node's receipt can take a second or two.
  const TIMEOUT_MS = 20_000;
  const NAMES_IN_A_QUERY = 40;
  const WORDS = {
    pause: ["Pause", "Nodes run control until it is resumed. The run loses the blocks in between."],
    halt: ["Halt", "Nodes run control for good. A halt cannot be undone."],
    resume: ["Resume", "Nodes follow the schedule again, so some of them run treatment."],
  };
  const dialog = document.querySelector("#act");
  const [form, outcome, list, go, close] = ["form", "#outcome", "#exposed", ".main", "#act-close"].map((s) => dialog.querySelector(s));
  let asked;

  async function call(method, path, body) {
    const headers = { Authorization: `Bearer ${sessionStorage.getItem("token")}` };
    try {
      const response = await fetch(`v1/${path}`, { method, headers, body: body && JSON.stringify(body), signal: AbortSignal.timeout(TIMEOUT_MS) });
      return await response.json();
    } catch {
      return { error: "This server is not answering, so that may or may not have worked. Try again, or use another server." };
    }
  }

  function tell(tone, text, lines = []) {
    outcome.className = tone;
    outcome.textContent = text.replaceAll("`", "");
    list.replaceChildren(...lines.map((line) => Object.assign(document.createElement("li"), { textContent: line.replaceAll("`", "") })));
  }

  async function exposures(names, pause) {
    const lines = [];
    for (let at = 0; at < names.length; at += NAMES_IN_A_QUERY) {
      const query = new URLSearchParams([["pause", pause], ...names.slice(at, at + NAMES_IN_A_QUERY).map((name) => ["experiment", name])]);
      const answer = await call("GET", `receipts?${query}`);
      if (answer.error) lines.push(`The servers did not say what is back on control: ${answer.error}`);
      for (const [name, its] of Object.entries(answer.exposures ?? {})) lines.push(...its.map((each) => `${name}: ${each.text}`));
    }
    return lines;
  }

  // `answer` is a pause's or a halt's. With no quorum it has an error, and holds all the same.
  async function follow(own, answer) {
    const summaries = answer.experiments ?? [answer];
    const names = own.act === "halt" ? [own.name] : summaries.map((each) => each.name ?? each);
    if (!names.length) return tell("passed", "No experiment is running or waiting.");
    const doubts = (answer.beyond_token ?? []).map((name) => `${name}: It goes on in clusters that you may not pause. Ask an admin, or halt it.`);
    if (answer.error && !answer.synced) doubts.push("This server could not write that to its disk, so a restart would end it.");
    const { clusters } = summaries[0];
    const whole = names.length > 1 ? `All ${names.length} experiments are` : clusters > 1 ? `All ${clusters} clusters are` : `All of ${names[0]} is`;
    const uncommitted = answer.error ? " There was no quorum, and the servers commit it when they have one." : "";
    for (let looks = 0; own === asked && dialog.open; looks++) {
      const lines = [...(await exposures(names, answer.pause ?? "")), ...doubts];
      if (own !== asked) return;
      if (looks === 0 || !lines.length) dispatchEvent(new Event("acted"));
      if (!lines.length) return tell("passed", `${whole} on control.${uncommitted}`);
      if (looks >= PATIENT_LOOKS) tell("failed", `These may still be on treatment.${uncommitted}`, lines);
      await new Promise((wake) => setTimeout(wake, POLL_MS));
    }
  }

  document.querySelector("main").addEventListener("click", ({ target }) => {
    const { act, name } = target.dataset;
    if (!act) return;
    // The same on every try, so that a repeat makes no second pause.
    asked = { act, name, request: crypto.getRandomValues(new Uint32Array(4)).join("-") };
    const [verb, effect] = WORDS[act];
    form.reset();
    dialog.querySelector("h2").textContent = `${verb} ${name ?? "every experiment"}`;
    Object.assign(dialog.querySelector(".note"), { textContent: effect, hidden: false });
    for (const part of dialog.querySelectorAll("[data-for]")) part.hidden = !part.dataset.for.includes(act);
    form.reason.required = act !== "resume";
    go.textContent = verb;
    go.hidden = go.disabled = false;
    close.textContent = "Cancel";
    tell("", "");
    dialog.showModal();
  });

  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    const own = asked;
    const { act, name, request } = own;
    const [reason, path] = [form.reason.value, name ? `experiments/${encodeURIComponent(name)}/${act}` : act];
    const bodies = { pause: { reason, request, for_us: Number(form.hours.value) * 3_600_000_000 || null }, resume: { request } };
    go.disabled = true;
    tell("", "Asking the servers.");
    const answer = await call("POST", act === "halt" ? `${path}?${new URLSearchParams({ reason })}` : path, bodies[act]);
    if (own !== asked) return;
    go.disabled = false;
    if (answer.error && !answer.pause && !answer.partial) return tell("failed", answer.error);
    for (const part of [go, ...dialog.querySelectorAll("[data-for], .note")]) part.hidden = true;
    close.textContent = "Close";
    close.focus();
    if (act !== "resume") {
      tell("", "Waiting for the nodes to confirm control.");
      return follow(own, answer);
    }
    tell("passed", answer.experiments.length ? `${name} is resumed.` : `${name} was not paused.`, answer.notes);
    dispatchEvent(new Event("acted"));
  });
  close.addEventListener("click", () => dialog.close());
}
