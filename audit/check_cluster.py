"""Checks of the runs in `members.py`, `outages.py` and `regions.py`, and the faults that are planted to prove them."""

import math
from typing import Iterator

from .check_data import in_order, saved_once, whole_states
from .check_stories import Check
from .check_time import FRESH_S, honest_readiness, honest_staleness, recovers
from .history import History, brief
from .model import TOTAL
from .record import Event, Events

REGION_S = 2
START_S = 15  # From the start of the process, so a cold JVM on shared cores counts too.


def agreed_members(history: History) -> Iterator[str]:
    for listing in history.events["members"]:
        if listing["voters"] != listing["expected"]:
            yield f"these are not the voters that the commands left: {brief(listing)}"


def starts_without_origins(history: History) -> Iterator[str]:
    """A host that has vetoed a version may have nothing to start on."""
    for start in history.events["started_alone"]:
        vetoed = any(veto["node"] == start["node"] and veto["t1"] < start["t1"] for veto in history.events["veto"])
        if not (start["ready"] and start["t1"] - start["t0"] < START_S) and not vetoed:
            yield f"it stayed unready beside a sound relay: {brief(start)}"


def starts_on_sound_version(history: History) -> Iterator[str]:
    """A host knew that a version was undone if it started afterwards, and says that it has been current since."""
    undone: dict[int, float] = {}
    for listing in history.events["versions"]:
        for version in listing["versions"]:
            if version["state"] in ("halted", "withdrawn"):
                undone.setdefault(version["version"], listing["t1"])
            if version["rollback_of"] and version["rollback_of"] < version["version"] - 1:
                undone.setdefault(version["version"] - 1, listing["t1"])
    processes = history.by_process("read")
    for start in history.events["start"]:
        for read in processes[start["node"], start["life"]][:1]:
            if not read["node"].startswith("origin") and read.get("staleness_ms") is not None:
                knew = min(start["t1"], read["t0"] - read["staleness_ms"] / 1000 - 1)
                if undone.get(read["version"], math.inf) < knew:
                    yield f"it started on a version that was halted or rolled back: {brief(read)}"


def line_formed(history: History) -> Iterator[str]:
    """A check of the audit itself: origins that can feed everyone need no stand-ins."""
    lines = history.events["line"]
    if lines and not any(line["waiting"] for line in lines):
        yield f"nobody waited in line in any of {len(lines)} rounds"


def keeps_its_leader(history: History) -> Iterator[str]:
    for calm in history.events["calm"]:
        if calm["elections"]:
            yield f"the leader changed with no fault: {brief(calm)}"


def crosses_once(history: History) -> Iterator[str]:
    for crossing in history.events["crossed"]:
        if crossing["copies"] > 1.5:
            yield f"the first table entered a region more than about once: {brief(crossing)}"


def outlives_a_region(history: History) -> Iterator[str]:
    """The other regions are current again in 2 s. One that is cut off goes on answering, and does not say `live`."""
    for loss in history.events["region_lost"]:
        reads = [read for read in history.events["read"] if loss["t0"] < read["t0"] < loss["t1"]]
        for node in loss["others"]:
            # Few reads give the log's staleness alone. The whole, which the others give, is never less.
            stated = [(r, r.get("log_staleness_ms") or r.get("staleness_ms")) for r in reads if r["node"] == node]
            current = [r["t1"] for r, ms in stated if ms is not None and r["t0"] - ms / 1000 > loss["t0"]]
            if (took := min(current, default=math.inf) - loss["t0"]) > REGION_S:
                yield f"{node} was current only after {took:.2f} s: {brief(loss)}"
        for node in loss["cut_off"]:
            late = [read for read in reads if read["node"] == node and read["t0"] > loss["t0"] + FRESH_S]
            if not any("rows" in read for read in late) or any(read.get("state") == "live" for read in late):
                yield f"{node} did not serve as a host that is cut off: {brief(loss)}"


CHECKS: list[Check] = [line_formed, agreed_members, starts_without_origins, starts_on_sound_version]
CHECKS += [keeps_its_leader, crosses_once, outlives_a_region]


def plants(events: Events) -> Iterator[tuple[str, Check, Events]]:
    """Copies of a passing record, each with one thing wrong, and the check that must find it."""

    def add(like: Event, **fields: object) -> Events:
        return events | {like["kind"]: [like | fields, *events[like["kind"]]]}

    scenario = events["run"][0]["scenario"]
    if not scenario.startswith(("members", "no-relays", "stand-ins", "no-origins")):
        return
    ack = next(answer for answer in reversed(events["answer"]) if answer["status"] == 200)
    reads = [read for read in events["read"] if read["node"] == "sidecar-1" and "rows" in read]
    end = events["end"][0]
    old = reads[0] | {"t0": end["t1"]}
    yield "a write saved twice", saved_once, add(ack, first=end["position"] + 1)
    yield "a lost last write", saved_once, add(end, position=end["position"] - 2)
    yield "a missing row", whole_states, add(reads[-1], rows={TOTAL: None})
    yield "old rows called fresh", honest_staleness, add(old, staleness_ms=0)
    yield "an old read at a removed origin", in_order, add(old, node="origin-6")
    if events["members"]:
        listing = events["members"][-1]
        yield "a voter left behind", agreed_members, add(listing, voters=listing["voters"] | {"origin-0": "gone:7400"})
        yield "a member that exits", recovers, add(listing | {"kind": "exit"}, code=0)
    if events["started_alone"]:
        listing = events["versions"][-1]
        halted = [version | {"state": "halted"} for each in events["versions"] for version in each["versions"]]
        unready = add(events["started_alone"][0], node="sidecar-1", ready=False)
        yield "a host that waits for the origins", starts_without_origins, unready
        slow = add(events["started_alone"][0], node="sidecar-1", t0=events["started_alone"][0]["t1"] - 30)
        yield "a host that waits 30 s", starts_without_origins, slow
        yield "a start on a halted version", starts_on_sound_version, add(listing, versions=halted, t1=0)
        alone = next(start for start in events["started_alone"] if start["ready"])
        early = old | {
            "node": alone["node"],
            "life": alone["life"],
            "position": 0,
            "t0": alone["t0"],
            "t1": alone["t0"],
        }
        yield "a start on less than the relays have", honest_readiness, add(early)
