/** @import { Fleet, Group, Member, Sample, Totals, Versions } from "./api.js" */
import { writeRate } from "./chart.js";
import { byName, bytes, count, make, part, place, rate, table, time } from "./page.js";

const WORST = 8;
const FOUND = 100;
const TOTALS = ["Live", "Not live", "Staleness, 99%", "Least memory left"];

/** Each table's latest heads, as this page saw them. @type {Map<string, { at_ms: number, head: number }[]>} */
const heads = new Map();

/** @param {string} state @param {string} text @returns {HTMLElement} */
function marked(state, text) {
  return make("span", `mark ${state}`, text.replace("_", " "));
}

/** @param {Totals} totals @returns {(Node | string)[]} */
function totalsCells({ subscribers, states, reported_ms, least_memory_left_bytes }) {
  const others = Object.entries(states).filter(([state, n]) => n && state !== "live");
  return [
    `${count(states.live)} of ${count(subscribers)}`,
    make("span", "", ...others.map(([state, n]) => marked(state, `${count(n)} ${state}`))),
    reported_ms ? time(reported_ms.p99) : "",
    bytes(least_memory_left_bytes),
  ];
}

/** @param {Fleet} cluster @param {string} current @param {Sample[]} samples of the current table @returns {void} */
export function listTables(cluster, current, samples) {
  const rows = cluster.tables
    .filter((each) => !each.unused)
    .map(({ name, verdict, version, head, totals }) => {
      const seen = [...(heads.get(name) ?? []).slice(-4), { at_ms: performance.now(), head }];
      heads.set(name, seen);
      const link = Object.assign(make("a", "", name), {
        href: `/?table=${name}`,
        ariaCurrent: name === current ? "page" : null,
      });
      return [
        link,
        marked(verdict, verdict),
        String(version || ""),
        rate(writeRate(name === current ? samples : seen)),
        ...totalsCells(totals),
      ];
    });
  part("tables").hidden = cluster.tables.length < 2;
  part("tables").replaceChildren(table(["Table", "Verdict", "Version", "Writes", ...TOTALS], rows));
  part("subject").textContent = `Table ${current}`;
  part("subject").hidden = cluster.tables.length < 2 && current === "default";
}

/** @param {Fleet} fleet @returns {void} */
export function listGroups(fleet) {
  /** @param {string} kind @param {Group[]} groups @returns {HTMLElement} */
  const list = (kind, groups) =>
    table(
      [kind, ...TOTALS],
      groups.map(({ name, totals }) => [name, ...totalsCells(totals)]),
    );
  const zones = fleet.zones.toSorted((a, b) => byName(a.name, b.name));
  part("zones").replaceChildren(list("Zone", zones));
  part("slices").replaceChildren(fleet.slices.length ? list("Slice", fleet.slices) : "No host holds a slice.");
}

/** @param {Versions} history @returns {void} */
export function listVersions({ versions, now }) {
  const rows = versions
    .toReversed()
    .map((each) => [
      String(each.version),
      each.state.replace("_", " "),
      `${time(Math.max(0, Date.parse(now) - Date.parse(each.published)))} ago`,
      count(each.rows),
      bytes(each.row_bytes),
      `${each.rollback_of === null ? "" : `restores ${each.rollback_of} `}${each.note}`,
    ]);
  part("versions").replaceChildren(table(["Version", "State", "Published", "Rows", "Size", "Note"], rows));
}

/**
 * Which nodes have every word of a search; null if it has none. A word that is some node's whole name, zone, slice,
 * state or parent must be matched whole, so that "bid-7" does not also find "bid-70".
 * @param {Fleet} fleet @param {string} search @returns {((node: Member) => boolean) | null}
 */
export function hostFilter(fleet, search) {
  const words = search.toLowerCase().split(/\s+/).filter(Boolean);
  if (!words.length) return null;
  /** @param {Member} node @returns {string[]} */
  const fields = (node) =>
    [node.name, node.zone, place(node), node.slice, node.state, node.upstream].map((text) => text?.toLowerCase() ?? "");
  const whole = new Set([...fleet.relays, ...fleet.subscribers].flatMap(fields));
  return (node) =>
    words.every((word) => fields(node).some((text) => (whole.has(word) ? text === word : text.includes(word))));
}

/** @param {Fleet} fleet @returns {Member[]} */
function worst(fleet) {
  const relays = fleet.relays.filter((relay) => relay.state !== "live" || relay.problems.length).slice(0, WORST / 2);
  return [...relays, ...fleet.subscribers.slice(0, WORST - relays.length)];
}

/** @type {[string, (node: Member) => Node | string][]} */
const HOST_COLUMNS = [
  ["Name", (node) => node.name],
  ["Zone", place],
  ["Slice", (node) => node.slice ?? ""],
  ["Release", (node) => node.release ?? ""],
  ["State", (node) => marked(node.state, node.state)],
  ["Version", (node) => String(node.version ?? "")],
  ["Changes behind, at most", (node) => count(node.lag)],
  ["Time behind, at most", (node) => time(node.staleness_ms)],
  ["After the log", (node) => time(node.log_staleness_ms)],
  ["Memory", (node) => bytes(node.memory_bytes)],
  ["Memory left", (node) => bytes(node.memory_left_bytes)],
  ["Parent", (node) => node.upstream ?? ""],
  [
    "Reason",
    (node) => (node.state === "silent" && node.heard_ms ? `last heard ${time(node.heard_ms)} ago` : node.reason),
  ],
];

/** Lists the nodes that are sought, or else the worst. @param {Fleet} fleet @param {((node: Member) => boolean) | null} isSought @returns {void} */
export function listHosts(fleet, isSought) {
  const nodes = isSought ? [...fleet.relays, ...fleet.subscribers].filter(isSought) : worst(fleet);
  const found = `${count(nodes.length)} found${nodes.length > FOUND ? `; the worst ${FOUND} are listed` : ""}`;
  part("found").textContent = isSought ? found : "The worst are listed";
  part("worst").replaceChildren(
    table(
      HOST_COLUMNS.map(([heading]) => heading),
      nodes.slice(0, FOUND).map((node) => HOST_COLUMNS.map(([, cell]) => cell(node))),
    ),
  );
}
