// Building elements and wording numbers. A string only ever becomes a text node, never markup.

const SVG = "http://www.w3.org/2000/svg";
const LEAST_SHARE = 0.001; // that a percentage with one decimal can show
export const MISSING = "–";

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") node.addEventListener(name, value);
    else node.setAttribute(name, value);
  }
  node.append(...children.flat().filter((child) => child !== null));
  return node;
}

export const el = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS(SVG, tag), attributes, children);

const alike = (node, within) => [...within.querySelectorAll(node.tagName)].filter((each) => each.isEqualNode(node));

/** Draws `node` anew, and gives the focus to the like of what had it, also if that moves to another part. */
function redraw(node, children) {
  const [focused, scrolled] = [document.activeElement, node.querySelector(".scroll")];
  const place = node.contains(focused) ? alike(focused, node).indexOf(focused) : -1;
  const [left, top] = [scrolled?.scrollLeft, scrolled?.scrollTop];
  node.replaceChildren(...children);
  if (scrolled) node.querySelector(".scroll")?.scrollTo(left, top);
  const refocus = () => (alike(focused, node)[place] ?? alike(focused, node.parentNode ?? node)[0])?.focus({ preventScroll: true });
  if (place >= 0) queueMicrotask(refocus);
}

/** A part of the page that is drawn again only when its data change, so a selection survives. */
export function part(id, draw) {
  const node = el("section", { id });
  let shown;
  function show(data) {
    const text = JSON.stringify(data);
    if (text !== shown) redraw(node, draw(data).filter((child) => child !== null));
    shown = text;
  }
  return { node, show };
}

export function table(heads, rows) {
  const head = el("tr", {}, heads.map((text) => el("th", {}, text)));
  const body = rows.map((cells) => el("tr", {}, cells.map((cell) => el("td", {}, cell))));
  return el("div", { class: "scroll" }, el("table", {}, el("thead", {}, head), el("tbody", {}, body)));
}

export const note = (text) => el("p", { class: "note" }, text);
export const badge = (state) => el("span", { class: `state ${state}` }, state);
export const link = (kind, name, text) => el("a", { href: `#/${kind}/${encodeURIComponent(name)}` }, text);
export const bar = (value, max) => el("progress", { value, max });

export const count = (value) => value.toLocaleString("en");
export const moment = (seconds) =>
  seconds == null ? MISSING : new Date(1000 * seconds).toLocaleString([], { dateStyle: "short", timeStyle: "medium" });

/** As Python does in the reports: from the float's exact digits, and a tie to the even one. */
const rounded = (value, digits) =>
  Number(new Intl.NumberFormat("en", { ...digits, roundingMode: "halfEven", useGrouping: false }).format(value.toPrecision(100)));

/** The rule of `percent` in report/compare.py: only all is 100, and only none is 0. */
export function percent(share) {
  if (share == null) return MISSING;
  if (share > 0 && share < LEAST_SHARE) return "<0.1%";
  if (share < 1 && 1 - share < LEAST_SHARE) return ">99.9%";
  return `${rounded(100 * share, { maximumFractionDigits: 1 }).toFixed(1)}%`;
}

export function number(value) {
  if (value == null) return MISSING;
  const [size, short] = [Math.abs(value), rounded(value, { maximumSignificantDigits: 3 })];
  if (size >= 1e6 || (size > 0 && size < 1e-3)) return short.toExponential();
  return size >= 100 ? count(rounded(value, { maximumFractionDigits: 0 })) : String(short);
}

export function duration(seconds) {
  if (seconds == null) return MISSING;
  if (seconds < 90) return `${seconds.toFixed(seconds < 10 ? 1 : 0)}\u00a0s`;
  return seconds < 5400 ? `${Math.round(seconds / 60)}\u00a0min` : `${(seconds / 3600).toFixed(1)}\u00a0h`;
}
