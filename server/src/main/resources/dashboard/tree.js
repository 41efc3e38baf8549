/** @import { Fleet, Member } from "./api.js" */
import { count, make, part, time } from "./page.js";

const byName = new Intl.Collator("en", { numeric: true }).compare;

/** Draws one cell for each subscriber, under its primary parent. @param {Fleet} fleet @returns {void} */
export function drawTree(fleet) {
  const incoming = fleet.rollout && fleet.rollout.version > fleet.version ? fleet.rollout.version : -1;
  const relays = new Map(fleet.relays.map((relay) => [relay.name, relay]));
  const children = Map.groupBy(fleet.subscribers, (member) => member.upstream ?? "");
  const parents = [...new Set([...relays.keys(), ...children.keys()])].sort(
    (a, b) => byName(relays.get(a)?.zone ?? "", relays.get(b)?.zone ?? "") || byName(a, b),
  );

  /** @param {Member} member @returns {HTMLElement} */
  const cell = (member) => {
    const element = make("i", member.state === "live" && member.version === incoming ? "switched" : member.state);
    element.title = `${member.name}: ${member.state}, version ${member.version ?? "none"}, ${time(member.staleness_ms)}`;
    return element;
  };

  /** @param {string} name @returns {HTMLElement} */
  const group = (name) => {
    const relay = relays.get(name);
    const down = relay !== undefined && relay.state !== "live";
    const cells = make("div", "cells");
    for (const member of (children.get(name) ?? []).sort((a, b) => byName(a.name, b.name))) cells.append(cell(member));
    const note = down ? relay.state.replace("_", " ") : (relay?.zone ?? "");
    const heading = make("h3", "", make("bdi", "", name || "no parent"), make("span", "", note));
    heading.title = relay ? `${name}: ${relay.state}, below ${relay.upstream ?? "no parent"}` : name;
    return make("div", down ? "parent down" : "parent", heading, cells);
  };

  part("tree").className = fleet.subscribers.length < 300 ? "few" : "";
  part("tree").replaceChildren(...parents.map(group));
  part("states").replaceChildren(
    ...Object.entries(fleet.totals.states).map(([state, n]) =>
      make("span", state, `${count(n)} ${state.replace("_", " ")}`),
    ),
    incoming > 0 ? make("span", "switched", `live on version ${incoming}`) : "",
  );
}
