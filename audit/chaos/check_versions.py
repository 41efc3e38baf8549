"""The lists of versions, and the answers to publishes, rollbacks, orders and cuts."""

import re
import signal
from collections import Counter
from math import inf

from ..record import Event
from .case import Case
from .history import Build, History

UNVERIFIED = "could not verify: no agreed digest covers its latest changes"  # A halt quotes this, but is not for it.


def stable_listings(case: Case) -> None:
    for e in case.events["versions"]:
        h = case.of(e)
        if any(version > e["newest"] and x["t1"] < e["t0"] for version, x in h.versions.items()):
            case.broken("stable_listings", e, "a version is gone")
        for x in e["versions"]:
            first = h.versions.setdefault(x["version"], x | {"t1": e["t1"]})
            h.listed.setdefault(x["id"], e["t1"])
            if any(first[k] != x[k] for k in ("id", "rollback_of", "commit")):
                case.broken("stable_listings", e, "two versions with one number", first)
            if x["state"] == "live":
                h.live.setdefault(x["version"], e["t1"])
            if x["state"] in ("halted", "withdrawn"):
                h.stopped.setdefault(x["version"], e["t1"])
        for x in e["versions"]:
            if x["state"] == "halted":
                _judge_halt(case, h, e, x["version"], x["note"])
            if "digest" in x["note"].replace(UNVERIFIED, ""):
                case.broken("right_halts", e, "stopped for its digest")


def _judge_halt(case: Case, h: History, e: Event, version: int, note: str) -> None:
    h.halted.add(version)
    vetoed = any(r["veto"] and r["version"] == version and r["t1"] < e["t1"] for r in case.events["review"])
    if blamed := re.search(r"kept the changes of version (\d+)", note):
        if h.blamed.setdefault(version, int(blamed[1])) not in h.stopped:
            case.broken("right_halts", e, "halted for version", blamed[1], "which was not stopped")
    elif not ("asks for it" in note or "by the rollback" in note or vetoed and "before the last restart" in note):
        case.broken("right_halts", e, "halted with no veto")


def right_lineage(case: Case) -> None:
    outs = {e["id"]: e["out"] for e in case.events["published"] if e["out"].get("base")}
    for h in case.histories:
        for version, x in sorted(h.versions.items()):
            if build := case.builds.get(x["id"]):
                if wrong := _trace(h, version, build, outs):
                    case.broken("right_lineage", x, wrong)
                for key, row in build["rows"].items():
                    for _, deadline in (row or {}).values():
                        h.due[deadline].add(key)
            if version in h.blamed and h.blamed[version] not in h.ways.get(version, ()):
                case.broken("right_halts", x, "halted for version", h.blamed[version], "whose changes it did not keep")
        case.counts["builds that kept hourly ones"] += len(h.kept)
        case.counts["halts for a kept build"] += len(h.blamed)


def _bases(h: History, version: int) -> list[int]:
    """The newest version that was in service when this one was published, by the listings.
    There are more answers only if one was stopped during that publish, and this one was stopped too."""
    found: list[int] = []
    for earlier in sorted((v for v in h.versions if v < version), reverse=True):
        if h.stopped.get(earlier, inf) > h.versions[version]["t1"]:
            return found + [earlier]
        if version in h.stopped and h.stopped[earlier] > h.build(version)["t1"]:
            found.append(earlier)
    return found


def _hourly(build: Build) -> bool:
    return "--changed-only" in build["flags"]


def _trace(h: History, version: int, build: Build, outs: dict[str, Event]) -> str | None:
    """Notes which --changed-only builds a version must keep, by docs/reference/stamps.md.
    Returns what is wrong with its having been published."""
    bases, said = _bases(h, version), outs.get(build["id"], {}).get("base")
    if not bases or not build["base"]:
        return None
    v, read = next((v for v in bases if v in (said, h.blamed.get(version))), bases[-1]), h.behind(build["base"])
    wrong = f"it was built on version {said}, and not on {bases}" if said and said not in bases else None
    if _hourly(build):
        return wrong or (None if read in map(h.behind, bases) else f"it undoes version {v}")
    kept: list[int] = []
    way = []
    while h.behind(v) != read:
        way.append(v)
        if target := h.versions[v]["rollback_of"]:
            v = target
            continue
        other = h.build(v)
        twin = not kept and v not in h.kept and (other["at"], other["offsets"]) == (build["at"], build["offsets"])
        if v <= read or not (_hourly(other) or twin):
            return wrong or f"it undoes version {v}, or a rollback to it"
        kept += [v] * _hourly(other)
        v = other["base"]
    if build["offsets"]:  # It replaces an earlier one only if it includes all changes up to its publish, and the next.
        reached = _included_through(h, build)

        def unseen(v: int) -> bool:
            return bool(max(h.build(v)["at"], outs.get(h.build(v)["id"], {}).get("position", 0)) >= reached)

        while _hourly(h.build(v := h.behind(v))) and unseen(v):
            way.append(v)
            kept.append(v)
            v = h.build(v)["base"]
        kept += filter(unseen, reversed(h.kept.get(v, [])))
    if kept:
        h.kept[version], h.ways[version] = kept[::-1], way
    if version in h.live and way and way[0] in kept and way[0] in h.halted:
        return wrong or f"it went live, although it kept version {way[0]}, which was halted"
    return wrong


def _included_through(h: History, build: Build) -> int:
    reached: int = build["at"]
    for change in h.log[reached : build["through"]]:
        if change.get("offset", inf) <= build["offsets"].get(change.get("source"), -1):
            reached = change["position"]
        elif change["op"] != "sweep":
            break
    return reached


def published_once(case: Case) -> None:
    for h in case.histories:
        for name, count in Counter(x["id"] for x in h.versions.values() if x["id"]).items():
            if count != 1:
                case.broken("published_once", {}, name, "has", count, "versions")
    for x in {x["commit"]: x for h in case.histories for x in h.versions.values() if case.built}.values():
        case.counts["rollbacks" if x["rollback_of"] else "builds " + case.builds[x["id"]]["kind"]] += 1
    attempts = Counter(e["id"] for e in case.events["published"])
    for e in case.events["published"]:
        h = case.of(e)
        case.counts["publishes killed"] += bool(e["signal"])
        if e["exit"] == 0 and h.versions.get(e["out"]["version"], {}).get("id") != e["id"]:
            case.broken("published_once", e, "not that version")
        if e["exit"] and not e["signal"]:
            case.broken(f"note publish refused {e['out'].get('error')}", e)
        if e["exit"] and e["id"] in h.listed and attempts[e["id"]] == 1:
            if not e["signal"]:
                case.broken("published_once", e, "refused, and published")
            elif any(x["id"] == e["id"] and not x["listed"] for x in case.events["after_publish"]):
                promise = "published_once" if e["signal"] == signal.SIGTERM else "note late publish"
                case.broken(promise, e, "published after the command's end")


def right_orders(case: Case) -> None:
    for e in (e for e in case.events["rollback"] if e["code"] == 200):
        listed, said = case.of(e).versions.get(e["out"]["version"], {}).get("rollback_of"), e["out"]["rollback_of"]
        if not listed == said == (e["to"] or said):
            case.broken("right_target", e, "another target")
    for e in case.events["rollback"] + case.events["order"]:
        case.counts[e.get("what", "rollback") + " orders that succeeded"] += e["code"] == 200
        if e["code"] == 428:
            case.broken("tickets", e, "an order with a ticket was asked for one")
    for e in case.events["cut"]:
        if case.of(e).saved_by(e["position"]) < e["t0"]:
            case.broken("cut_at_head", e, "the cut lacks a saved change")
