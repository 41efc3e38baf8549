/** @import { Fleet, Rollout, Rows, Sample } from "./api.js" */
import { drawChart, drawWrites, writeRate } from "./chart.js";
import { explain } from "./history.js";
import { hostFilter, listGroups, listHosts, listTables, listVersions } from "./lists.js";
import { ask, bytes, count, make, part, rate, table, time } from "./page.js";
import { drawTree } from "./tree.js";

const REFRESH_MS = 2000;
const VERSIONS = 20;

/** The query that names the table on show. */
let shown = location.search;

/** @type {Fleet | null} */
let latest = null;

let awaitsVersions = false;

const search = /** @type {HTMLInputElement} */ (part("search"));

/** The status of all tables, and of the one on show. @returns {Promise<[Fleet, Fleet]>} */
async function askFleet() {
  const named = new URLSearchParams(location.search).get("table");
  /** @type {Fleet | null} */
  const cluster = await ask(named ? "/v1/fleet?worst=0" : "/v1/fleet").catch((error) => {
    // Credentials may reach only the table that is named.
    if (named) return null;
    throw error;
  });
  const name = named ?? cluster?.tables.find((each) => !each.unused)?.name ?? "default";
  shown = `?${new URLSearchParams({ table: name })}`;
  const fleet = cluster && !named && name === "default" ? cluster : await ask(`/v1/fleet${shown}`);
  return [cluster ?? fleet, fleet];
}

/** @param {string} label @param {string} figure @param {string} note @returns {HTMLElement} */
function tile(label, figure, note) {
  return make("div", "tile", make("span", "quiet", label), make("b", "", figure), make("span", "quiet", note));
}

/** @param {Fleet} fleet @param {Sample[]} samples @returns {void} */
function drawTiles(fleet, samples) {
  const { subscribers, states, reported_ms, least_memory_left_bytes: left } = fleet.totals;
  const fullest = left === null ? undefined : fleet.subscribers.find((host) => host.memory_left_bytes === left);
  // Rounded down, so that one late subscriber never shows as 100%.
  const share = subscribers ? `${Math.floor((1e4 * states.live) / subscribers) / 100}%` : "none";
  const ready = fleet.origins.filter((origin) => origin.state === "ready").length;
  const leader = fleet.origins.find((origin) => origin.leader);
  const relays = fleet.relays.filter((relay) => relay.state === "live").length;
  const releases = Object.entries(fleet.releases).sort((a, b) => b[1] - a[1]);
  const age = fleet.version_age_ms;
  const expiry = fleet.first_expiry;
  part("tiles").replaceChildren(
    tile(`Within ${time(fleet.limit_ms)}`, share, `${count(states.live)} of ${count(subscribers)} subscribers`),
    tile("Staleness, 99%", time(reported_ms?.p99 ?? null), `worst ${time(reported_ms?.max ?? null)}`),
    ...fleet.feeds.map((feed) => tile(`Feed ${feed.name}`, time(feed.lag_ms), "behind at most, in every read")),
    tile("Writes", rate(writeRate(samples)), `${count(fleet.head)} changes saved`),
    tile("Memory left", bytes(left) || "unknown", fullest ? `on ${fullest.name}, the fullest` : ""),
    tile("Version", String(fleet.version || "none"), age === null ? "" : `built ${time(age)} ago`),
    tile("Origins ready", `${ready} of ${fleet.origins.length}`, leader ? `${leader.name} leads` : "no leader"),
    tile("Relays live", `${relays} of ${fleet.relays.length}`, ""),
    tile("Release", releases[0]?.[0] ?? "unknown", releases.map(([name, n]) => `${count(n)} on ${name}`).join(", ")),
    ...(expiry ? [tile("Certificates", expiry.at.slice(0, 10), `ends first, on ${expiry.node}`)] : []),
  );
}

/** @param {Rollout | null} rollout @returns {(Node | string)[]} */
function rolloutParts(rollout) {
  if (!rollout) return ["No table has been published yet."];
  const bar = Object.assign(make("progress", ""), { max: rollout.subscribers || 1, value: rollout.serving });
  const reach = rollout.share ? `, reaching ${Math.round(100 * rollout.share)}% of the fleet` : ", canaries first";
  const moving = ["rolling", "paused"].includes(rollout.state);
  return [
    make("p", "", `Version ${rollout.version} is ${rollout.state}${moving ? reach : ""}. ${rollout.note}`),
    bar,
    make(
      "p",
      "quiet",
      `${count(rollout.serving)} of ${count(rollout.subscribers)} serve it; ${count(rollout.downloaded)} have downloaded it.`,
    ),
    rollout.queued.length ? make("p", "quiet", `Queued: ${rollout.queued.join(", ")}`) : "",
  ];
}

/** @returns {void} */
function drawHosts() {
  if (!latest) return;
  const isSought = hostFilter(latest, search.value);
  drawTree(latest, isSought ?? (() => true));
  listHosts(latest, isSought);
}

/** @param {string} verdict @param {string[]} problems @returns {void} */
function judge(verdict, problems) {
  document.body.className = verdict;
  document.title = `Tidemark: ${verdict}`;
  part("verdict").textContent = verdict;
  part("problems").replaceChildren(...problems.map((text) => make("li", "", text)));
}

/** Versions need a majority of the origins, so the rest of the page does not wait for them. @returns {Promise<void>} */
async function refreshVersions() {
  if (awaitsVersions) return;
  awaitsVersions = true;
  try {
    listVersions(await ask(`/v1/versions${shown}&last=${VERSIONS}`));
  } catch (error) {
    part("versions").replaceChildren(String(error));
  }
  awaitsVersions = false;
}

/** @returns {Promise<void>} */
async function refresh() {
  try {
    const [cluster, fleet] = await askFleet();
    const { samples } = await ask(`/v1/fleet/timeline${shown}`);
    latest = fleet;
    judge(
      cluster.verdict,
      cluster.problems.map((problem) => problem.text),
    );
    listTables(cluster, fleet.tables[0].name, samples);
    part("source").textContent = `as ${fleet.origin} saw it at ${new Date().toLocaleTimeString()}`;
    drawTiles(fleet, samples);
    drawHosts();
    listGroups(fleet);
    part("rollout").replaceChildren(...rolloutParts(fleet.rollout));
    drawChart(samples);
    drawWrites(samples);
    refreshVersions();
  } catch (error) {
    judge("unknown", [`This origin gives no status, so what is below is old. Try another. ${error}`]);
  }
  setTimeout(refresh, REFRESH_MS);
}

/** @param {string} key @returns {Promise<(Node | string)[]>} */
async function lookUp(key) {
  try {
    /** @type {Rows} */
    const {
      version,
      position,
      rows: [tags],
    } = await ask(`/v1/read${shown}`, { keys: [key] });
    const state = make(
      "p",
      "quiet",
      `${tags ? "In" : "No such row in"} version ${version} at position ${count(position)}`,
    );
    const text = (/** @type {unknown} */ value) => (typeof value === "string" ? value : JSON.stringify(value));
    return [
      state,
      tags
        ? table(
            ["Tag", "Value"],
            Object.entries(tags).map(([name, value]) => [name, text(value)]),
          )
        : "",
    ];
  } catch (error) {
    return [make("p", "", String(error))];
  }
}

part("lookup").addEventListener("submit", async (event) => {
  event.preventDefault();
  const input = /** @type {HTMLInputElement} */ (part("key"));
  const key = input.value;
  part("row").replaceChildren();
  part("history").replaceChildren();
  const answer = await lookUp(key);
  if (input.value === key) part("row").replaceChildren(...answer);
  const past = await explain(shown, key);
  if (input.value === key) part("history").replaceChildren(...past);
});
search.addEventListener("input", drawHosts);
part("tree").addEventListener("click", (event) => {
  search.value = /** @type {HTMLElement} */ (event.target).dataset.name ?? search.value;
  drawHosts();
});
refresh();
