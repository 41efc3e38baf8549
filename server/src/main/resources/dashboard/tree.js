/** @import { Fleet, Member } from "./api.js" */
import { byName, count, make, part, place, time } from "./page.js";

/**
 * Draws one cell for each subscriber, under its primary parent.
 * @param {Fleet} fleet @param {(member: Member) => boolean} isSought @returns {void}
 */
export function drawTree(fleet, isSought) {
  const incoming = fleet.rollout && fleet.rollout.version > fleet.version ? fleet.rollout.version : -1;
  const relays = new Map(fleet.relays.map((relay) => [relay.name, relay]));
  const places = new Map(fleet.relays.map((relay) => [relay.name, place(relay)]));
  const children = Map.groupBy(fleet.subscribers, (member) => member.upstream ?? "");
  const parents = [...new Set([...relays.keys(), ...children.keys()])].sort(
    (a, b) => byName(places.get(a) ?? "", places.get(b) ?? "") || byName(a, b),
  );

  /** @param {Member} member @returns {HTMLElement} */
  const cell = (member) => {
    const element = make("i", member.state === "live" && member.version === incoming ? "switched" : member.state);
    element.title = `${member.name}: ${member.state}, version ${member.version ?? "none"}, ${time(member.staleness_ms)}`;
    element.dataset.name = member.name;
    element.classList.toggle("faded", !isSought(member));
    return element;
  };

  /** @param {string} name @returns {HTMLElement} */
  const group = (name) => {
    const relay = relays.get(name);
    const down = relay !== undefined && relay.state !== "live";
    const cells = make("div", "cells");
    for (const member of (children.get(name) ?? []).sort((a, b) => byName(a.name, b.name))) cells.append(cell(member));
    const note = down ? relay.state.replace("_", " ") : (places.get(name) ?? "");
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
