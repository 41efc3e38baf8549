"""Checks of staleness, readiness and recovery. Each yields a line for every broken promise that it finds."""

import itertools
from operator import itemgetter
from typing import Iterator

from .history import History, brief
from .record import Event

FRESH_S = 5
ALONE_S = 30
ROUNDING_S = 0.001
# After one of these, and nothing else, the other nodes still have a majority and healthy paths.
OF_ONE_NODE = {"kill", "terminate", "freeze", "wipe", "old_disk", "damage", "full", "start_full", "isolate", "mute"}


def _subscribers_reads(history: History) -> list[Event]:
    return [read for read in history.events["read"] if read["version"] and not read["node"].startswith("origin")]


def honest_staleness(history: History) -> Iterator[str]:
    entries = [
        fleet | entry | {"subscribers": None} for fleet in history.events["fleet"] for entry in fleet["subscribers"]
    ]
    for read in history.events["read"] + entries:
        claimed = read.get("staleness_ms")
        if read.get("state") == "live" and (claimed is None or claimed > FRESH_S * 1000):
            yield f"live, but not known to be fresh: {brief(read)}"
        if claimed is None or read["position"] is None:
            continue
        asked = read.get("asked", read["t0"])
        for frozen in history.events["frozen"]:
            if frozen["node"] == read["node"] and frozen["t0"] < asked < frozen["t1"]:
                asked = frozen["t1"]  # It cannot have answered before it was woken.
        age = history.age(read["position"], asked)
        if claimed / 1000 + ROUNDING_S < age:
            yield f"it was at least {age * 1000:.0f} ms out of date: {brief(read)}"


def honest_readiness(history: History) -> Iterator[str]:
    started = {(start["node"], start["life"]): start["t1"] for start in history.events["start"]}
    for process, events in history.by_process("read", "refusal").items():
        if process[0].startswith("origin"):
            continue
        unready_at, ready = started[process], False
        for event in sorted(events, key=itemgetter("t0")):
            if event["kind"] == "refusal":
                unready_at = event["t0"]
                if ready or event["error"] not in ("not_ready", "unavailable"):  # The second is said while it starts.
                    yield f"a refusal that no fault explains: {brief(event)}"
            elif not ready:
                ready = True
                age = history.age(event["position"] or 0, unready_at)
                if age > FRESH_S and event["t1"] < started[process] + ALONE_S:
                    yield f"it became ready {age:.1f} s out of date: {brief(event)}"


def stays_counted(history: History) -> Iterator[str]:
    levels = [level["t1"] for level in history.events["level"]]
    leaves = [stop for stop in history.events["stop"] if stop["signal"] == "SIGTERM"]
    for fleet in history.events["fleet"]:
        # Reports take a while to reach every origin, so a subscriber must count from 5 s after it was last seen live.
        if since := max((time for time in levels if time < fleet["t0"] - FRESH_S), default=None):
            left = {stop["node"] for stop in leaves if since < stop["t1"] < fleet["t1"]}
            listed = {entry["name"] for entry in fleet["subscribers"]}
            if missing := set(history.events["run"][0]["subscribers"]) - left - listed:
                yield f"{missing} dropped out of the count: {brief(fleet)}"


def goes_on(history: History) -> Iterator[str]:
    """While at most one node is at fault, writes are saved, and the other subscribers show them, within 5 s."""
    reads = _subscribers_reads(history)
    for round_ in history.events["round"]:
        faults, t0, t1 = round_["faults"], round_["t0"], round_["t1"]
        if len(faults) > 1 or any(kind not in OF_ONE_NODE for kind, _ in faults):
            continue
        times = sorted([t0, t1, *(ack["t1"] for ack in history.acks if t0 < ack["t1"] < t1)])
        if (gap := max(later - earlier for earlier, later in itertools.pairwise(times))) > FRESH_S:
            yield f"no write was saved for {gap:.1f} s: {brief(round_)}"
        for read in reads:
            if t0 < read["t0"] < t1 and all(read["node"] != victim for _, victim in faults):
                if history.age(read["position"], read["t0"]) > FRESH_S:
                    yield f"over {FRESH_S} s out of date during {faults}: {brief(read)}"


def wait_reaches_all(history: History) -> Iterator[str]:
    """`publish --wait` leaves out those who are away, so it is checked only in runs with no faults."""
    if history.events["fault"]:
        return
    reads = _subscribers_reads(history)
    for publish in history.events["publish"]:
        if publish["code"] == 0 and "--wait" in publish["flags"]:
            for read in reads:
                if read["t0"] > publish["t1"] and read["version"] < publish["answer"]["version"]:
                    yield f"after --wait returned for version {publish['answer']['version']}: {brief(read)}"


def no_reloads(history: History) -> Iterator[str]:
    for window in history.events["no_snapshots"]:
        for process, reads in history.by_process("read").items():
            loads = [(read["t1"], read["snapshot_loads"]) for read in reads if "snapshot_loads" in read]
            before, after = (max((n for time, n in loads if time < window[end]), default=0) for end in ("t0", "t1"))
            if after > before:
                yield f"{process} loaded {after - before} snapshots between {window['t0']:.1f} and {window['t1']:.1f}"


def recovers(history: History) -> Iterator[str]:
    for event in history.events["exit"] + history.events["stalled"]:
        yield event.get("error") or f"a node exited by itself: {brief(event)}"
    for read in history.events["read"]:
        if read.get("repairs") or read.get("state") == "diverged":
            yield f"its rows were wrong, though nothing harmed its memory: {brief(read)}"
    if not history.events["end"]:
        yield "the run did not reach its end"
    for end in history.events["end"]:
        dumps = [read for read in history.events["read"] if "digest" in read]
        level = {d["node"] for d in dumps if (d["version"], d["position"]) == (end["version"], end["position"])}
        if missing := set(history.events["run"][0]["subscribers"]) - level:
            yield f"{missing} did not end with the live version at the head"
