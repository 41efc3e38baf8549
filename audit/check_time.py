"""Checks of staleness, readiness and recovery. Each yields a line for every broken promise that it finds."""

import itertools
import math
from operator import itemgetter
from typing import Iterator

from .history import History, brief
from .record import Event

FRESH_S = 5
ALONE_S = 30
ROUNDING_S = 0.001
# After one of these, and nothing else, the other nodes still have a majority and healthy paths.
OF_ONE_NODE = {"kill", "terminate", "freeze", "wipe", "old_disk", "damage", "full", "start_full", "isolate", "mute"}
OF_ONE_NODE |= {"cut_power", "hang", "slow", "stall", "lose_packets", "choke"}


def _subscribers_reads(history: History) -> list[Event]:
    return [read for read in history.events["read"] if read["version"] and not read["node"].startswith("origin")]


def _claims(history: History) -> Iterator[tuple[Event, float]]:
    """Each read and each entry of the fleet, with a time before which it cannot have been answered."""
    entries = [
        fleet | entry | {"subscribers": None} for fleet in history.events["fleet"] for entry in fleet["subscribers"]
    ]
    for read in history.events["read"] + entries:
        asked = read.get("asked", read["t0"])
        for frozen in history.events["frozen"]:
            if frozen["node"] == read["node"] and frozen["t0"] < asked < frozen["t1"]:
                asked = frozen["t1"]
        yield read, asked


def _is_below(read: Event, field: str, age: float) -> bool:
    return read.get(field) is not None and read[field] / 1000 + ROUNDING_S < age


def honest_staleness(history: History) -> Iterator[str]:
    for read, asked in _claims(history):
        claimed = read.get("log_staleness_ms", read.get("staleness_ms"))
        if read.get("state") == "live" and (claimed is None or claimed > FRESH_S * 1000):
            yield f"live, but not known to be fresh: {brief(read)}"
        age = 0 if read["position"] is None else history.age(read["position"], asked)
        if _is_below(read, "staleness_ms", age) or _is_below(read, "log_staleness_ms", age):
            yield f"it was at least {age * 1000:.0f} ms out of date: {brief(read)}"


def honest_feed_lag(history: History) -> Iterator[str]:
    for read, asked in _claims(history):
        age = 0 if read["position"] is None else history.feed_age(read["position"], asked)
        if _is_below(read, "staleness_ms", age):
            yield f"it had lacked a record of the feed for {age * 1000:.0f} ms: {brief(read)}"
    for proof in history.events["proof"]:
        if 400 <= proof["status"] < 500 and proof["status"] != 429:
            yield f"a right proof was refused: {brief(proof)}"
    for end in history.events["end"]:  # Or else a staleness that is always unknown, or huge, would pass.
        last = [read for read in _subscribers_reads(history) if read["position"] == end["position"]]
        fresh = {read["node"] for read in last if read.get("staleness_ms") in range(FRESH_S * 1000)}
        if missing := set(history.events["run"][0]["subscribers"]) - fresh:
            yield f"{missing} did not end fresh, though the feed was proved"


def honest_old_version(history: History) -> Iterator[str]:
    """Once a rollout has ended without a subscriber, and it has had a second to hear so, all the time since counts."""
    ended: dict[int, float] = {}
    for listing in history.events["versions"]:
        for version in listing["versions"]:
            if version["state"] == "live":
                ended.setdefault(version["version"], listing["t1"])
    for read in _subscribers_reads(history):
        age = read["t0"] - min((time for number, time in ended.items() if number > read["version"]), default=math.inf)
        if age > 1 and _is_below(read, "staleness_ms", age):
            yield f"a newer version had been live for {age * 1000:.0f} ms: {brief(read)}"


def serves_cut_off(history: History) -> Iterator[str]:
    """Until its turn an old subscriber answers reads. Only a rolling upgrade never leaves it cut off."""
    for window in history.events["left_old"]:
        t0, t1 = window["t0"], window["t1"]
        reads = [read for read in history.events["read"] if read["node"] == window["node"] and t0 < read["t0"] < t1]
        times = sorted([t0, t1, *(read["t0"] for read in reads if "rows" in read)])
        if (gap := max(later - earlier for earlier, later in itertools.pairwise(times))) > FRESH_S:
            yield f"no read was answered for {gap:.1f} s: {brief(window)}"
        stages = [(t0, {"behind", "cut_off"}), (window["orphaned"], {"cut_off"})]
        for since, allowed in stages if window["orphaned"] else [(t0, {"live", "behind"})]:
            states = {read.get("state", read.get("says")) for read in reads if read["t0"] > since + FRESH_S} - {None}
            if not states or states - allowed:
                yield f"it said {states or 'nothing'} from {since + FRESH_S:.1f}: {brief(window)}"


def honest_readiness(history: History) -> Iterator[str]:
    """With every origin lost, a host may start on all that the relays have. Its age then counts up to that loss."""
    losses = [fault["t1"] for fault in history.events["fault"] if fault["node"].startswith("origin")]
    alone = {(start["node"], start["life"]): start for start in history.events["started_alone"]}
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
                if process in alone and event["t1"] <= alone[process]["t1"]:
                    unready_at = max(time for time in losses if time < started[process])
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


def _exits_as_removed(history: History, event: Event) -> bool:
    begun = [c["verb"] for c in history.events["change"] if c["node"] == event["node"] and c["t1"] < event["t1"]]
    return event["code"] == 0 and begun[-1:] == ["remove"]


def recovers(history: History) -> Iterator[str]:
    exits = [event for event in history.events["exit"] if not _exits_as_removed(history, event)]
    for event in exits + history.events["stalled"]:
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
