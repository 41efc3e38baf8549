// Everything reaches the page as text nodes, so no name or value is ever read as markup.

/** @param {string} id @returns {HTMLElement} */
export function part(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} tag @param {string} className @param {...(Node | string)} children @returns {HTMLElement} */
export function make(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @param {string[]} headings @param {(Node | string)[][]} rows @returns {HTMLElement} */
export function table(headings, rows) {
  const result = make("table", "", make("tr", "", ...headings.map((text) => make("th", "", text))));
  for (const row of rows) {
    result.append(make("tr", "", ...row.map((text) => make("td", "", make("bdi", "", text)))));
  }
  return result;
}

/** @param {number | null} number @returns {string} */
export function count(number) {
  return number === null ? "unknown" : number.toLocaleString("en-US");
}

/** @param {number | null} size @returns {string} */
export function bytes(size) {
  if (size === null) return "";
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, size)) / 3));
  return `${Number((size / 1000 ** power).toFixed(1))} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

/** @param {number | null} perSecond @returns {string} */
export function rate(perSecond) {
  if (perSecond === null) return "unknown";
  return `${perSecond.toLocaleString("en-US", { maximumFractionDigits: perSecond < 10 ? 1 : 0 })}/s`;
}

/** @param {{ region: string, zone: string }} node @returns {string} */
export function place(node) {
  return node.region === "default" ? node.zone : `${node.region}/${node.zone}`;
}

export const byName = new Intl.Collator("en", { numeric: true }).compare;

/** Rounds up, so that a bound stays a bound. @param {number | null} ms @returns {string} */
export function time(ms) {
  if (ms === null) return "unknown";
  if (ms < 1e3) return `${ms} ms`;
  const [unit, name] = ms < 12e4 ? [1e3, "s"] : ms < 72e5 ? [6e4, "min"] : [36e5, "h"];
  return `${Math.ceil((ms * 10) / unit) / 10} ${name}`;
}

/** @param {string} path @param {object} [body] @param {number} [patienceMs] @returns {Promise<any>} */
export async function ask(path, body, patienceMs = 8000) {
  const post = { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(body) };
  const response = await fetch(path, { signal: AbortSignal.timeout(patienceMs), ...(body ? post : {}) });
  const answer = await response.json();
  if (!response.ok) throw new Error(answer.message);
  return answer;
}
