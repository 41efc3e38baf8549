/** @import { Sample } from "./api.js" */
import { count, part, time } from "./page.js";

const [LEFT, RIGHT, TOP, BOTTOM] = [48, 712, 10, 168];
const GAP_MS = 10_000;

/** @param {string} tag @param {Record<string, string | number>} attributes @param {string} [text] @returns {Element} */
function shape(tag, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.textContent = text;
  return element;
}

/** The time axis that both charts have. @param {Sample[]} samples */
function axis(samples) {
  const end = samples.at(-1)?.at_ms ?? 0;
  const span = Math.max(10_000, end - (samples[0]?.at_ms ?? 0));
  const x = (/** @type {number} */ at) => (RIGHT - ((end - at) / span) * (RIGHT - LEFT)).toFixed(1);
  return { span, x };
}

/**
 * Changes a second, over the few samples up to this one.
 * @param {{ at_ms: number, head: number }[]} samples @param {number} last @returns {number | null}
 */
export function writeRate(samples, last = samples.length - 1) {
  const [from, to] = [samples[Math.max(0, last - 4)], samples[last]];
  if (!to || to.at_ms <= from.at_ms || to.head < from.head) return null;
  return ((to.head - from.head) * 1000) / (to.at_ms - from.at_ms);
}

/** @param {Sample[]} samples @returns {void} */
export function drawWrites(samples) {
  const floor = 70;
  const { x } = axis(samples);
  const rates = samples.map((_, i) => writeRate(samples, i));
  const most = Math.max(1, ...rates.map((each) => each ?? 0));
  const unit = 10 ** Math.floor(Math.log10(most));
  const top = (Math.floor(most / unit) + 1) * unit;
  const y = (/** @type {number} */ rate) => floor - (rate / top) * (floor - TOP);
  const points = rates.map((rate, i) =>
    rate === null ? "" : `${typeof rates[i - 1] === "number" ? "L" : "M"}${x(samples[i].at_ms)} ${y(rate).toFixed(1)}`,
  );
  part("writes").replaceChildren(
    ...[0, top].flatMap((level) => [
      shape("path", { d: `M${LEFT} ${y(level)}H${RIGHT}` }),
      shape("text", { x: LEFT - 6, y: y(level) + 4, "text-anchor": "end" }, count(level)),
    ]),
    shape("path", { class: "p99", d: points.join("") }),
  );
}

/** Draws staleness over time, on a log scale from 10 ms. @param {Sample[]} samples @returns {void} */
export function drawChart(samples) {
  const { span, x } = axis(samples);
  const figures = samples.flatMap((sample) => Object.values(sample.reported_ms ?? {}));
  const worst = Math.max(10_000, ...figures.map((ms) => ms ?? 0));
  const decades = Math.ceil(Math.log10(worst)) - 1;
  const y = (/** @type {number} */ ms) => BOTTOM - ((Math.log10(Math.max(10, ms)) - 1) / decades) * (BOTTOM - TOP);

  const shapes = [
    shape("text", { x: LEFT, y: 196 }, `${time(span)} ago`),
    shape("text", { x: RIGHT, y: 196, "text-anchor": "end" }, "now"),
  ];
  for (let ms = 10; ms <= 10 ** (decades + 1); ms *= 10) {
    shapes.push(shape("path", { d: `M${LEFT} ${y(ms)}H${RIGHT}` }));
    shapes.push(shape("text", { x: LEFT - 6, y: y(ms) + 4, "text-anchor": "end" }, time(ms)));
  }
  for (const rank of /** @type {const} */ (["max", "p99", "p50"])) {
    const points = samples.map(({ at_ms, reported_ms }, i) => {
      const before = samples[i - 1];
      const joined = typeof before?.reported_ms?.[rank] === "number" && at_ms - before.at_ms < GAP_MS;
      const ms = reported_ms?.[rank];
      return typeof ms === "number" ? `${joined ? "L" : "M"}${x(at_ms)} ${y(ms).toFixed(1)}` : "";
    });
    shapes.push(shape("path", { class: rank, d: points.join("") }));
  }
  const width = Math.max(1, (RIGHT - LEFT) * (2000 / span));
  const late = samples.filter((sample) => sample.live < sample.subscribers);
  shapes.push(shape("path", { class: "late", d: late.map(({ at_ms }) => `M${x(at_ms)} 178h-${width}`).join("") }));
  part("chart").replaceChildren(...shapes);
}
