// The grid of clusters by blocks. overview.py defines the letters.
// The canvas is only as large as the viewport. Small cells are one scaled bitmap, and large ones are drawn
// one by one, so a frame never has more than a few thousand shapes.
"use strict";
{
  const ARMS = ["control", "treatment"];
  const STATES = [
    { name: "to come", alpha: 0.22 },
    { name: "running", alpha: 0.55 },
    { name: "waiting", alpha: 0.55, mark: "waiting" },
    { name: "sealed", alpha: 1 },
    { name: "sealed, with late measurements", key: "late", alpha: 1, mark: "late" },
    { name: "sealed, with a node missing", key: "node missing", alpha: 1, mark: "missing" },
    { name: "lost", alpha: 1, mark: "lost" },
    { name: "sealed, with a node missing and late measurements", key: "missing and late", alpha: 1, mark: "both" },
    { name: "after the halt", alpha: 0.3, withdrawn: true },
    { name: "sealed, with no node", key: "no node", alpha: 0.22, mark: "empty" },
    { name: "suspended or paused, so it ran control for a time", key: "suspended or paused", alpha: 1, mark: "paused", withdrawn: true },
    { name: "told to run control, but it may still be on treatment", key: "may be on treatment", alpha: 1, mark: "missing", doubted: true },
  ];
  const SEALED = 3;
  const A = "a".charCodeAt(0);
  const AXIS = 20;
  const LARGE = 9;
  const MAX_DOTS = 2000; // For one state. More than that show in the bitmap by themselves.
  const LABELLED = 14;
  const MAX_HEIGHT = 478;
  const ALL_NAMED = 60; // Up to this many clusters, every row is high enough for its name.
  const PRINT = [680, 860];
  const FONT = "12px Inter, system-ui, sans-serif";
  const places = new Map(); // By experiment, so that a refresh or a visit to a block keeps the view.
  const dark = matchMedia("(prefers-color-scheme: dark)");
  const clamp = (value, low, high) => Math.max(low, Math.min(high, value));

  // A block whose treatment was withdrawn takes control's colour.
  const served = (code) => ARMS[STATES[code >> 1].withdrawn ? 0 : STATES[code >> 1].doubted ? 1 : code & 1];

  function add(parent, tag, className = "", fields = {}) {
    return parent.appendChild(Object.assign(document.createElement(tag), { className }, fields));
  }

  // What all the names share at either end tells none of them apart.
  function distinct(names) {
    const shared = (parts) => parts[0].findIndex((part, at) => parts.some((other) => other[at] !== part || at === other.length - 1));
    const parts = names.map((name) => name.split(/(?<=[-_.:])/));
    // The last word of the shared start stays, since a bare number says little.
    const [head, tail] = [Math.max(shared(parts) - 1, 0), shared(parts.map((each) => each.toReversed()))];
    const middle = (each) => each.slice(head, Math.max(head + 1, each.length - tail)).join("");
    return parts.map((each) => `${head ? "…" : ""}${tail ? middle(each).replace(/[-_.:]?$/, "…") : middle(each)}`);
  }

  // The rest often differs at its ends, so the middle goes.
  function shortened(pen, name, room) {
    let text = name;
    for (let kept = name.length >> 1; kept > 0 && pen.measureText(text).width > room; kept--) {
      text = `${name.slice(0, kept - 1)}…${name.slice(-kept)}`;
    }
    return text;
  }

  class BlockGrid extends HTMLElement {
    connectedCallback() {
      if (!places.has(this.dataset.name)) places.set(this.dataset.name, { zoom: 0, left: 0, top: 0 });
      const place = (this.place = places.get(this.dataset.name));
      const bar = add(this, "div", "grid-bar");
      this.readout = add(bar, "p", "readout", { ariaLive: "polite" });
      const button = (textContent, ariaLabel, onclick) => add(bar, "button", "", { type: "button", textContent, ariaLabel, onclick });
      this.seekers = [button("‹", "Previous trouble", () => this.seek(-1)), button("Next trouble", null, () => this.seek(1))];
      this.zoomers = [button("−", "Zoom out", () => this.zoom(-1)), button("+", "Zoom in", () => this.zoom(1, place.cursor))];
      this.viewport = add(this, "div", "viewport", { tabIndex: 0, role: "application", ariaLabel: "Blocks" });
      this.sheet = add(this.viewport, "div");
      this.canvas = add(this.sheet, "canvas");
      this.legend = add(this, "ul", "legend");
      add(this, "p", "keys").textContent =
        "Arrow keys move, ten cells with Shift. Home and End go to a row's ends, and N and P to the next and the previous trouble.";

      const { signal } = (this.listening = new AbortController());
      const on = (target, name, handle) => target.addEventListener(name, handle, { signal });
      on(this.viewport, "scroll", () => {
        if (!this.printing) Object.assign(place, { left: this.viewport.scrollLeft, top: this.viewport.scrollTop });
        this.draw();
      });
      on(this.viewport, "keydown", (event) => this.press(event));
      on(this.viewport, "focus", () => this.viewport.matches(":focus-visible") && this.moveTo(place.cursor ?? this.start()));
      on(this.canvas, "pointermove", (event) => event.pointerType === "mouse" && this.hover(this.under(event)));
      on(this.canvas, "pointerleave", () => this.hover(null));
      on(this.canvas, "pointerdown", (event) => (this.touched = event.pointerType !== "mouse"));
      on(this.canvas, "click", (event) => this.click(this.under(event)));
      on(dark, "change", () => this.refresh());
      for (const name of ["beforeprint", "afterprint"]) {
        on(window, name, () => {
          this.printing = name === "beforeprint";
          this.classList.toggle("printing", this.printing);
          this.refresh();
        });
      }
      this.refresh();
      this.resizes = new ResizeObserver(() => requestAnimationFrame(() => this.isConnected && this.arrange()));
      this.resizes.observe(this);
      if (place.opened) {
        place.opened = false;
        this.viewport.focus();
        this.moveTo(place.cursor);
      }
    }

    disconnectedCallback() {
      this.listening.abort();
      this.resizes.disconnect();
      this.replaceChildren();
    }

    refresh() {
      const data = this.dataset;
      this.clusters = data.clusters.split(" ");
      this.rows = data.rows.split(" ");
      this.candidateNames = data.names?.split(" ");
      this.candidates = data.candidates?.split(" ");
      this.blocks = this.rows[0].length;
      this.leftOut = JSON.parse(data.leftOut);
      this.first = Number(data.firstBlock);
      this.present = Number(data.present) - this.first;
      this.place.cursor &&= this.within(this.place.cursor);
      this.hovered &&= this.within(this.hovered);
      this.paint();
      this.arrange();
      this.tell();
    }

    // What depends on the colours: the bitmap, with a pixel for each cell, and the legend.
    paint() {
      const style = getComputedStyle(this);
      const names = [...ARMS, "card", "text", "quiet", "waiting", "late", "missing", "lost", "both", "empty", "paused"];
      this.colours = Object.fromEntries(names.map((name) => [name, style.getPropertyValue(`--${name}`).trim()]));
      const codes = 2 * STATES.length;
      const palette = new OffscreenCanvas(codes, 1).getContext("2d");
      for (let code = 0; code < codes; code++) {
        const { alpha, mark } = STATES[code >> 1];
        palette.globalAlpha = mark ? 1 : alpha;
        palette.fillStyle = this.colours[mark ?? served(code)];
        palette.fillRect(code, 0, 1, 1);
      }
      const inks = new Uint32Array(palette.getImageData(0, 0, codes, 1).data.buffer);
      const image = new ImageData(this.blocks, this.rows.length);
      const pixels = new Uint32Array(image.data.buffer);
      const counts = STATES.map(() => 0);
      const marked = STATES.map(() => []);
      this.rows.forEach((letters, row) => {
        for (let column = 0; column < this.blocks; column++) {
          const code = letters.charCodeAt(column) - A;
          if (code < 0) continue;
          pixels[row * this.blocks + column] = inks[code];
          if (++counts[code >> 1] <= MAX_DOTS && STATES[code >> 1].mark) marked[code >> 1].push([row, column]);
        }
      });
      this.dots = marked.map((cells, state) => (counts[state] <= MAX_DOTS ? cells : []));
      for (const seeker of this.seekers) seeker.hidden = !STATES.some((_, state) => this.isTrouble(state) && counts[state]);
      this.bitmap = new OffscreenCanvas(image.width, image.height);
      this.bitmap.getContext("2d").putImageData(image, 0, 0);

      this.legend.replaceChildren();
      const entry = (code, text) => {
        const item = add(this.legend, "li");
        const pen = Object.assign(add(item, "canvas"), { width: 28, height: 28 }).getContext("2d");
        this.cell(pen, code, 0, 0, 28, 28);
        item.append(text);
        return pen;
      };
      ARMS.forEach((arm, index) => entry(2 * SEALED + index, index && this.candidateNames ? "a candidate" : arm));
      STATES.forEach(({ name, key }, state) => {
        if (state !== SEALED && counts[state]) entry(2 * state + 1, `${key ?? name} (${counts[state].toLocaleString("en")})`);
      });
      for (const why of new Set(this.leftOut.map(([, , why]) => why))) {
        const pen = entry(2 * SEALED + 1, `left out: ${why}`);
        this.hatch(pen, 0, 0, 28, 28, 10);
      }
    }

    // What depends on the size and the zoom. Zoom 0 fits everything.
    arrange() {
      const pen = this.canvas.getContext("2d");
      pen.font = FONT;
      const named = this.rows.length <= ALL_NAMED ? AXIS + LABELLED * this.rows.length : 0;
      const [roomWidth, roomHeight] = this.printing ? PRINT : [this.clientWidth, Math.max(MAX_HEIGHT, named)];
      const widest = (names) => Math.max(...names.map((name) => pen.measureText(name).width)) + 10;
      this.names = widest(this.clusters) > roomWidth / 3 ? distinct(this.clusters) : this.clusters;
      this.gutter = Math.ceil(Math.min(widest(this.names), roomWidth / 3));
      const fitWidth = (roomWidth - this.gutter - 1) / this.blocks;
      const fitHeight = (roomHeight - AXIS) / this.rows.length;
      const zoom = this.printing ? 0 : this.place.zoom;
      const size = zoom ? Math.min(Math.min(fitWidth, fitHeight) * 3 ** zoom, 24) : 0;
      this.width = Math.max(size, Math.min(fitWidth, 72));
      this.height = Math.max(size, Math.min(fitHeight, 26));
      const [out, into] = this.zoomers;
      out.disabled = !zoom;
      into.disabled = Math.min(this.width, this.height) >= 24;
      out.hidden = into.hidden = out.disabled && into.disabled;
      const whole = [Math.floor(this.gutter + this.blocks * this.width), Math.ceil(AXIS + this.rows.length * this.height)];
      [this.sheet.style.width, this.sheet.style.height] = whole.map((side) => `${side}px`);
      this.viewport.style.maxHeight = `${roomHeight + 2}px`;
      this.canvas.style.width = this.canvas.style.height = "0";
      this.view = this.printing ? whole : [Math.min(this.viewport.clientWidth, whole[0]), this.viewport.clientHeight];
      this.density = this.printing ? 3 : devicePixelRatio;
      [this.canvas.width, this.canvas.height] = this.view.map((side) => Math.round(side * this.density));
      [this.canvas.style.width, this.canvas.style.height] = this.view.map((side) => `${side}px`);
      this.viewport.scrollTo(...(zoom ? [this.place.left, this.place.top] : [0, 0]));
      this.draw();
    }

    // Around a cell, or else the middle. From the whole grid, that is the present.
    zoom(step, cell) {
      const [halfWidth, halfHeight] = [(this.view[0] - this.gutter) / 2, (this.view[1] - AXIS) / 2];
      const middle = this.place.zoom ? (this.viewport.scrollLeft + halfWidth) / this.width : this.present;
      const { row, column } = cell ?? { row: (this.viewport.scrollTop + halfHeight) / this.height, column: middle };
      this.place.zoom += step;
      this.arrange();
      this.viewport.scrollTo(column * this.width - halfWidth, row * this.height - halfHeight);
      Object.assign(this.place, { left: this.viewport.scrollLeft, top: this.viewport.scrollTop });
    }

    cell(pen, code, x, y, width, height) {
      const { alpha, mark } = STATES[code >> 1];
      pen.globalAlpha = alpha;
      pen.fillStyle = this.colours[served(code)];
      pen.fillRect(x, y, width, height);
      pen.globalAlpha = 1;
      if (!mark) return;
      // Each mark has a shape of its own, so that none is told by colour alone.
      const [r, cx, cy] = [Math.min(width, height) * 0.32, x + width / 2, y + height / 2];
      pen.beginPath();
      if (mark === "waiting") pen.arc(cx, cy, r, 0, 2 * Math.PI);
      else if (mark === "lost") pen.rect(cx - r, cy - r / 2, 2 * r, r);
      else if (mark === "empty") pen.rect(cx - r / 2, cy - r / 2, r, r);
      else if (mark === "paused") for (const dx of [-0.9, 0.25]) pen.rect(cx + dx * r, cy - r, 0.65 * r, 2 * r);
      else if (mark === "both") for (const [dx, dy] of [[0, 1], [1, -0.8], [-1, -0.8]]) pen.lineTo(cx + dx * r, cy + dy * r);
      else if (mark === "late") for (const [dx, dy] of [[0, -1], [1, 0], [0, 1], [-1, 0]]) pen.lineTo(cx + dx * r, cy + dy * r);
      else for (const [dx, dy] of [[0, -1], [1, 0.8], [-1, 0.8]]) pen.lineTo(cx + dx * r, cy + dy * r);
      pen.closePath();
      Object.assign(pen, { fillStyle: this.colours[mark], strokeStyle: this.colours.card, lineWidth: r / 3 });
      pen.stroke();
      pen.fill();
    }

    // Over blocks that the verdict does not use. Their arms and marks still show through.
    hatch(pen, x, y, width, height, gap) {
      pen.save();
      pen.beginPath();
      pen.rect(x, y, width, height);
      pen.clip();
      Object.assign(pen, { globalAlpha: 0.65, fillStyle: this.colours.card, strokeStyle: this.colours.text, lineWidth: gap / 8 });
      pen.fill();
      pen.beginPath();
      for (let at = x - height; at < x + width; at += gap) {
        pen.moveTo(at, y + height);
        pen.lineTo(at + height, y);
      }
      pen.stroke();
      pen.restore();
    }

    draw() {
      const { width, height, gutter, colours, view } = this;
      const pen = this.canvas.getContext("2d");
      const [left, top] = [gutter - this.viewport.scrollLeft, AXIS - this.viewport.scrollTop];
      const visible = (offset, size, extent, count) =>
        [Math.max(0, Math.floor(-offset / size)), Math.min(count, Math.ceil((extent - offset) / size))];
      const [firstColumn, endColumn] = visible(left, width, view[0], this.blocks);
      const [firstRow, endRow] = visible(top, height, view[1], this.rows.length);
      pen.setTransform(this.density, 0, 0, this.density, 0, 0);
      pen.clearRect(0, 0, ...view);
      if (Math.min(width, height) < LARGE) {
        pen.imageSmoothingEnabled = Math.min(width, height) * this.density < 1;
        pen.drawImage(this.bitmap, left, top, this.blocks * width, this.rows.length * height);
        const [dotWidth, dotHeight] = [Math.max(width, 4), Math.max(height, 4)];
        // Every border goes under every mark, or it would cover a neighbour.
        for (const border of [1, 0]) {
          this.dots.forEach((cells, state) => {
            pen.fillStyle = colours[border ? "card" : STATES[state].mark];
            for (const [row, column] of cells) {
              const [x, y] = [left + (column + 0.5) * width - dotWidth / 2, top + (row + 0.5) * height - dotHeight / 2];
              pen.fillRect(x - border, y - border, dotWidth + 2 * border, dotHeight + 2 * border);
            }
          });
        }
      } else {
        const gap = Math.min(width, height) < LABELLED ? 1 : 2;
        for (let row = firstRow; row < endRow; row++) {
          for (let column = firstColumn; column < endColumn; column++) {
            const code = this.rows[row].charCodeAt(column) - A;
            const [x, y] = [Math.round(left + column * width), Math.round(top + row * height)];
            const [right, bottom] = [Math.round(left + (column + 1) * width), Math.round(top + (row + 1) * height)];
            if (code >= 0) this.cell(pen, code, x, y, right - x - gap, bottom - y - gap);
          }
        }
      }
      for (const [from, end] of this.leftOut) {
        const [x, right] = [from, end].map((block) => clamp(left + clamp(block - this.first, 0, this.blocks) * width, 0, view[0]));
        if (right > x) this.hatch(pen, x, AXIS, Math.max(right - x - 1, 2), view[1] - AXIS, 7);
      }
      const chosen = this.hovered ?? this.place.cursor;
      if (chosen && !this.printing) {
        Object.assign(pen, { strokeStyle: colours.text, lineWidth: 2 });
        pen.strokeRect(left + chosen.column * width - 1, top + chosen.row * height - 1, width, height);
      }

      const every = (size, room) => [1, 2, 5, 10, 20, 50, 100, 200, 500].find((n) => n * size >= room) ?? 1000 * Math.ceil(room / size / 1000);
      Object.assign(pen, { font: FONT, textBaseline: "middle", fillStyle: colours.quiet });
      pen.clearRect(0, 0, gutter - 2, view[1]);
      const rowStep = Math.ceil(LABELLED / height - 0.01);
      for (let row = Math.ceil(firstRow / rowStep) * rowStep; row < endRow; row += rowStep) {
        pen.fillText(shortened(pen, this.names[row], gutter - 9), 0, top + row * height + Math.max(height / 2, 6));
      }
      pen.clearRect(0, 0, view[0], AXIS - 2);
      const columnStep = every(width, 44);
      for (let column = firstColumn; column < endColumn; column++) {
        const [x, text] = [left + column * width, String(this.first + column)];
        if ((this.first + column) % columnStep === 0 && x >= gutter - 1 && x + 7 * text.length < view[0]) pen.fillText(text, x, 9);
      }
    }

    under({ offsetX, offsetY }) {
      if (offsetX < this.gutter || offsetY < AXIS) return null;
      const column = Math.floor((offsetX - this.gutter + this.viewport.scrollLeft) / this.width);
      const row = Math.floor((offsetY - AXIS + this.viewport.scrollTop) / this.height);
      return row < this.rows.length && column < this.blocks ? { row, column } : null;
    }

    within({ row, column }) {
      return { row: clamp(row, 0, this.rows.length - 1), column: clamp(column, 0, this.blocks - 1) };
    }

    start() {
      return this.within({ row: 0, column: this.present });
    }

    code({ row, column }) {
      return this.rows[row].charCodeAt(column) - A;
    }

    address(cell) {
      if (!("linked" in this.dataset) || !cell || this.code(cell) < 0) return "";
      return `#/experiments/${this.dataset.name}/clusters/${this.clusters[cell.row]}/blocks/${this.first + cell.column}`;
    }

    hover(cell) {
      this.hovered = cell;
      this.tell();
    }

    tell() {
      const cell = this.hovered ?? this.place.cursor;
      const text = cell ? `${this.describe(cell)} ` : "Choose a block to see its state.";
      if (this.readout.firstChild?.data !== text) {
        this.readout.textContent = text;
        const href = this.address(cell);
        if (href) add(this.readout, "a", "", { href, textContent: "Open", onclick: () => (this.place.opened = true) });
      }
      this.draw();
    }

    describe(cell) {
      const [code, block] = [this.code(cell), this.first + cell.column];
      const start = new Date((Number(this.dataset.startUs) + block * this.dataset.blockUs) / 1000);
      const arm = this.candidateNames?.[this.candidates[cell.row][cell.column]] ?? ARMS[code & 1];
      const planned = code > 0 && ((code & 1 && STATES[code >> 1].withdrawn) || STATES[code >> 1].doubted) ? "scheduled for " : "";
      const what = code < 0 ? "not in the experiment" : `${planned}${arm}, ${STATES[code >> 1].name}`;
      const why = this.leftOut.find(([from, end]) => from <= block && block < end)?.[2];
      return `${this.clusters[cell.row]}, block ${block}: ${what}${why ? `, left out (${why})` : ""} · ${start.toISOString().slice(0, 19).replace("T", " ")} UTC`;
    }

    // A finger cannot hover, so its first tap only chooses.
    click(cell) {
      if (!cell) return;
      const again = cell.row === this.place.cursor?.row && cell.column === this.place.cursor?.column;
      this.place.cursor = cell;
      if (Math.min(this.width, this.height) < LARGE) this.zoom(1, cell);
      else if (again || !this.touched) this.open();
      this.hover(null);
    }

    open() {
      const address = this.address(this.place.cursor);
      this.place.opened = Boolean(address);
      if (address) location.hash = address;
    }

    moveTo(cell) {
      const { row, column } = (this.place.cursor = this.within(cell));
      const { scrollLeft, scrollTop } = this.viewport;
      this.viewport.scrollTo(
        clamp(scrollLeft, (column + 1) * this.width + this.gutter - this.view[0], column * this.width),
        clamp(scrollTop, (row + 1) * this.height + AXIS - this.view[1], row * this.height),
      );
      this.hover(null);
      // The readout sticks to the top of the window, so it is in sight whenever the cell is.
      const y = this.viewport.getBoundingClientRect().top + AXIS + row * this.height - this.viewport.scrollTop;
      scrollBy(0, y - clamp(y, this.readout.parentNode.offsetHeight + 60, innerHeight - this.height - 20));
    }

    // Every block waits a moment for its seal.
    isTrouble(state) {
      const mark = STATES[state]?.mark;
      return mark === "waiting" ? "overdue" in this.dataset : Boolean(mark);
    }

    // To where the next patch of trouble begins, in order of time. A step of -1 goes back.
    seek(step) {
      const [rows, cursor] = [this.rows.length, this.place.cursor];
      const [from, cells] = [cursor ? cursor.column * rows + cursor.row : Math.min(-step, 0), rows * this.blocks];
      const state = (row, column) => (row < 0 || column < 0 ? -1 : this.code({ row, column }) >> 1);
      for (let moved = 1; moved <= cells; moved++) {
        const at = (from + step * moved + cells) % cells;
        const [row, column] = [at % rows, Math.floor(at / rows)];
        const own = state(row, column);
        const goesOn = own === state(row, column - 1) || (own === state(row - 1, column) && own !== state(row - 1, column - 1));
        if (this.isTrouble(own) && !goesOn) return this.moveTo({ row, column });
      }
    }

    press(event) {
      if (event.ctrlKey || event.altKey || event.metaKey) return;
      const { row, column } = this.place.cursor ?? this.start();
      const [step, all] = [event.shiftKey ? 10 : 1, this.blocks];
      const move = {
        ArrowLeft: [0, -step], ArrowRight: [0, step], ArrowUp: [-step, 0], ArrowDown: [step, 0],
        PageUp: [-10, 0], PageDown: [10, 0], Home: [0, -all], End: [0, all],
      }[event.key];
      if (move) this.moveTo({ row: row + move[0], column: column + move[1] });
      else if (event.key === "Enter") this.open();
      else if (event.key.toLowerCase() === "n") this.seek(1);
      else if (event.key.toLowerCase() === "p") this.seek(-1);
      else return;
      event.preventDefault();
    }
  }

  customElements.define("block-grid", BlockGrid);

  // Paper has no sections to open.
  addEventListener("beforeprint", () => {
    const closed = [...document.querySelectorAll("details:not([open])")];
    for (const each of closed) each.open = true;
    addEventListener("afterprint", () => closed.forEach((each) => (each.open = false)), { once: true });
  });
}
