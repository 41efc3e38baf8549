/** @import { Fleet, Rollout, Rows } from "./api.js" */
import { drawChart } from "./chart.js";
import { ask, count, make, part, table, time } from "./page.js";
import { drawTree } from "./tree.js";

const REFRESH_MS = 2000;
const WORST = 8;

/** The query that names the table on show. */
let shown = location.search;

/** @param {Fleet} cluster @param {string} current @returns {void} */
function drawTables(cluster, current) {
  const links = cluster.tables
    .filter((each) => !each.unused)
    .map(({ name, verdict, totals }) => {
      const link = make("a", verdict, `${name}: ${count(totals.states.live)} of ${count(totals.subscribers)} live`);
      return Object.assign(link, { href: `/?table=${name}`, ariaCurrent: name === current ? "page" : null });
    });
  part("tables").replaceChildren(...(cluster.tables.length > 1 ? links : []));
}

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

/** @param {Fleet} fleet @returns {void} */
function drawTiles(fleet) {
  const { subscribers, states, reported_ms } = fleet.totals;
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
    tile("Log staleness, 99%", time(reported_ms?.p99 ?? null), `worst ${time(reported_ms?.max ?? null)}`),
    ...fleet.feeds.map((feed) => tile(`Feed ${feed.name}`, time(feed.lag_ms), "behind at most, in every read")),
    tile("Head", count(fleet.head), "changes saved"),
    tile("Version", String(fleet.version || "none"), age === null ? "" : `built ${time(age)} ago`),
    tile("Origins ready", `${ready} of ${fleet.origins.length}`, leader ? `${leader.name} leads` : "no leader"),
    tile("Relays live", `${relays} of ${fleet.relays.length}`, ""),
    tile("Release", releases[0]?.[0] ?? "unknown", releases.map(([name, n]) => `${count(n)} on ${name}`).join(", ")),
    ...(expiry ? [tile("First certificate ends", expiry.at.slice(0, 10), expiry.node)] : []),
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

/** @param {Fleet} fleet @returns {HTMLElement} */
function worstNodes(fleet) {
  const relays = fleet.relays.filter((relay) => relay.state !== "live" || relay.problems.length).slice(0, WORST / 2);
  const rows = [...relays, ...fleet.subscribers.slice(0, WORST - relays.length)].map((node) => [
    node.name,
    node.zone,
    node.release ?? "",
    node.state.replace("_", " "),
    String(node.version ?? ""),
    count(node.lag),
    time(node.staleness_ms),
    time(node.log_staleness_ms),
    node.upstream ?? "",
    node.reason,
  ]);
  return table(
    [
      "Name",
      "Zone",
      "Release",
      "State",
      "Version",
      "Changes behind, at most",
      "Time behind, at most",
      "After the log",
      "Parent",
      "Reason",
    ],
    rows,
  );
}

/** @param {string} verdict @param {string[]} problems @returns {void} */
function judge(verdict, problems) {
  document.body.className = verdict;
  document.title = `Tidemark: ${verdict}`;
  part("verdict").textContent = verdict;
  part("problems").replaceChildren(...problems.map((text) => make("li", "", text)));
}

/** @returns {Promise<void>} */
async function refresh() {
  try {
    const [cluster, fleet] = await askFleet();
    judge(
      cluster.verdict,
      cluster.problems.map((problem) => problem.text),
    );
    drawTables(cluster, fleet.tables[0].name);
    part("source").textContent = `as ${fleet.origin} saw it at ${new Date().toLocaleTimeString()}`;
    drawTiles(fleet);
    drawTree(fleet);
    part("rollout").replaceChildren(...rolloutParts(fleet.rollout));
    part("worst").replaceChildren(worstNodes(fleet));
    drawChart((await ask(`/v1/fleet/timeline${shown}`)).samples);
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
  const answer = await lookUp(key);
  if (input.value === key) part("row").replaceChildren(...answer);
});
refresh();
