/** @import { History, HistoryEntry } from "./api.js" */
import { ask, count, make, table } from "./page.js";

const ENTRIES = 50;

/** @param {number} seconds @returns {string} */
function when(seconds) {
  return new Date(1000 * seconds).toISOString().replace(".000", "");
}

/** @param {HistoryEntry} entry @returns {string} */
function difference({ before, after }) {
  const names = new Set([...Object.keys(before ?? {}), ...Object.keys(after ?? {})]);
  const value = (/** @type {HistoryEntry["before"]} */ tags, /** @type {string} */ name) =>
    tags && Object.hasOwn(tags, name) ? JSON.stringify(tags[name]) : "none";
  const row = before && !after ? ["row removed"] : after && !before ? ["row added"] : [];
  return [...row, ...[...names].map((name) => `${name}: ${value(before, name)} → ${value(after, name)}`)].join("; ");
}

/** What has touched a key, newest first. @param {string} query @param {string} key @returns {Promise<(Node | string)[]>} */
export async function explain(query, key) {
  try {
    /** @type {History} */
    const { earliest, left_out, entries } = await ask(`/v1/history${query}&limit=${ENTRIES}`, { keys: [key] }, 120_000);
    const note = `${count(entries.length + left_out)} changes and builds since ${when(earliest)}`;
    const rows = entries
      .reverse()
      .map((entry) => [when(entry.time), entry.writer ?? "", entry.op, String(entry.version), difference(entry)]);
    return [
      make("p", "quiet", left_out ? `The latest ${entries.length} of ${note}` : note),
      rows.length ? table(["Time", "Writer", "What", "Version", "Tags"], rows) : "",
    ];
  } catch (error) {
    return [make("p", "", String(error))];
  }
}
