// A line chart in SVG. Each curve has a mean, and a band where one point stands for several steps.

import { count, el, number, percent, svg } from "./dom.js";

const [WIDTH, HEIGHT] = [420, 200];
const [LEFT, RIGHT, TOP, BOTTOM] = [48, WIDTH - 16, 8, HEIGHT - 22];
const TICKS = 4;
const COLOURS = 6;
const LOG_ABOVE = 10; // the ratio of greatest to least value from which a log axis helps

/** From `low`, which is zero unless a metric is negative, to `high`, with ticks at round numbers. */
function linearAxis(high, from, to, leastGap = 0, low = 0) {
  const top = high - low || 1;
  const power = 10 ** Math.floor(Math.log10(top / TICKS));
  const gap = Math.max(leastGap, power * [1, 2, 5, 10].find((times) => power * times * (TICKS + 1) >= top));
  const below = Math.floor(-low / gap);
  const ticks = Array.from({ length: below + Math.floor((top + low) / gap + 1e-9) + 1 }, (_, index) => (index - below) * gap);
  return { ticks, place: (value) => from + ((to - from) * (value - low)) / top };
}

function logAxis(low, high) {
  const [first, last] = [Math.floor(Math.log10(low)), Math.ceil(Math.log10(high))];
  const gap = Math.ceil((last - first) / TICKS);
  const ticks = Array.from({ length: Math.floor((last - first) / gap) + 1 }, (_, i) => 10 ** (first + i * gap));
  const place = (value) => BOTTOM + ((TOP - BOTTOM) * Math.max(Math.log10(value) - first, 0)) / (last - first);
  return { ticks, place };
}

function valueAxis(scale, curves) {
  const high = Math.max(0, ...curves.flatMap((curve) => curve.high));
  const low = Math.min(...curves.flatMap((curve) => curve.mean).filter((value) => value > 0));
  if (scale === "log" && high > LOG_ABOVE * low) return logAxis(low, high);
  const least = Math.min(0, ...curves.flatMap((curve) => curve.low));
  return linearAxis(scale === "share" ? Math.min(1, 1.1 * high) : 1.1 * high, BOTTOM, TOP, 0, 1.1 * least);
}

function nearest(steps, step) {
  return steps.reduce((best, at, index) => (Math.abs(at - step) < Math.abs(steps[best] - step) ? index : best), 0);
}

const look = (index) => ({ class: `line${index % COLOURS}${index < COLOURS ? "" : " dashed"}` });
const sample = (index) =>
  svg("svg", { class: "sample", viewBox: "0 0 16 4" }, svg("polyline", { points: "0,2 16,2", ...look(index) }));

export function chart({ title, scale, lines, latest }) {
  const curves = Object.values(lines);
  const lastStep = Math.max(...latest.map((figure) => figure.step));
  const [x, y] = [linearAxis(lastStep, LEFT, RIGHT, 1), valueAxis(scale, curves)];
  const points = (steps, values) => steps.map((step, i) => `${x.place(step).toFixed(1)},${y.place(values[i]).toFixed(1)}`);
  const tickText = (value) => (scale === "share" ? `${number(100 * value)}%` : number(value));

  const [where, values] = [el("small"), curves.map(() => el("b"))];
  const worded = (value) => (scale === "share" ? percent(value) : number(value));
  function readLatest() {
    where.textContent = `figures as of step ${count(lastStep)}`;
    latest.forEach(({ step, value, infinite }, index) => {
      values[index].textContent = (infinite || worded(value)) + (step < lastStep ? ` at step ${count(step)}` : "");
    });
  }
  function read(step) {
    where.textContent = `near step ${count(Math.round(step))}`;
    curves.forEach((curve, index) => {
      if (!curve.step.length) return;
      const at = nearest(curve.step, step);
      const place = curve.low[at] < curve.high[at] ? "on average around step" : "at step";
      values[index].textContent = `${worded(curve.mean[at])} ${place} ${count(Math.round(curve.step[at]))}`;
    });
  }
  function pointermove(event) {
    const across = (WIDTH * event.offsetX) / event.currentTarget.clientWidth;
    read(Math.min(lastStep, Math.max(1, (lastStep * (across - LEFT)) / (RIGHT - LEFT))));
  }
  readLatest();

  const drawing = svg(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": title, pointermove, pointerleave: readLatest },
    y.ticks.flatMap((tick) => [
      svg("line", { x1: LEFT, x2: RIGHT, y1: y.place(tick), y2: y.place(tick) }),
      svg("text", { x: LEFT - 6, y: y.place(tick) + 4, "text-anchor": "end" }, tickText(tick)),
    ]),
    x.ticks.map((tick) => svg("text", { x: x.place(tick), y: HEIGHT - 5, "text-anchor": "middle" }, count(tick))),
    curves.map(({ step, mean, low, high }, index) =>
      !step.length ? null : svg(
        "g",
        look(index),
        svg("polygon", { points: [...points(step, high), ...points(step, low).reverse()].join(" ") }),
        svg("polyline", { points: points(step, mean).join(" ") }),
        svg("circle", { cx: x.place(step.at(-1)), cy: y.place(mean.at(-1)), r: 2.5 }),
      ),
    ),
  );
  const keys = Object.keys(lines).map((label, i) => el("span", {}, sample(i), label, values[i]));
  return el("figure", { class: "card" }, el("h3", {}, `${title} `, where), drawing, el("p", { class: "keys" }, keys));
}
