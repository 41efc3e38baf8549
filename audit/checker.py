"""Runs every check on a record, counts what the record holds, and proves the checks on planted faults."""

from collections import Counter
from typing import Iterator

from . import check_backlogs as backlogs
from . import check_cluster as cluster
from . import check_data as data
from . import check_stories as stories
from . import check_time as time
from .check_stories import Check
from .history import History
from .model import TOTAL
from .record import Event, Events

CHECKS: list[Check] = [
    *(data.saved_once, data.right_answers, data.in_order, data.whole_states, data.never_back, data.heard_once),
    *(data.published_once, time.honest_staleness, time.honest_readiness, time.stays_counted, time.goes_on),
    *(time.wait_reaches_all, time.no_reloads, time.recovers, time.honest_feed_lag, time.serves_cut_off),
    *(time.honest_old_version, data.exact_backups, data.keeps_stored, data.right_writers),
    *backlogs.CHECKS,
    *stories.CHECKS,
    *cluster.CHECKS,
]


def failures(history: History) -> Iterator[str]:
    for check in CHECKS:
        if found := list(check(history)):
            yield f"{check.__name__}, {len(found)} times. The first: {found[0]}"


def counts(history: History) -> Counter[str]:
    events, reads = history.events, history.events["read"]
    dumps = sum("digest" in read for read in reads)
    processes = history.by_process("read").values()
    rollbacks = sum(bool(version["rollback_of"]) for version in history.versions.values())
    return Counter(
        writes=len(history.firsts),
        changes=len(history.log),
        unknown_outcomes=len(events["retry"]) + sum(answer["status"] == 0 for answer in events["answer"]),
        reads=len(reads) - dumps,
        reads_over_1s_old=sum(history.age(read["position"] or 0, read["t0"]) > 1 for read in reads),
        reads_over_1s_behind_feed=sum(history.feed_age(read["position"] or 0, read["t0"]) > 1 for read in reads),
        backups=len(events["backup"]),
        dumps=dumps + len(events["export"]),
        publishes=len(history.versions) - rollbacks,
        rollbacks=rollbacks,
        snapshot_loads=sum(max(read.get("snapshot_loads", 0) for read in reads or [{}]) for reads in processes),
        erasures=sum(change["op"] == "erase" for change in history.log),
        set_aside=len(history.set_aside),
        power_cuts=len(events["power"]),
        vetoes=len(events["veto"]),
        changes_of_origins=len(events["changed"]),
        hosts_in_line=sum(line["waiting"] for line in events["line"]),
        starts_without_origins=len(events["started_alone"]),
        faults=len(events["fault"]),
        faults_during_publish=sum(fault["publishing"] for fault in events["fault"]),
    )


def plants(events: Events) -> Iterator[tuple[str, Check, Events]]:
    """Copies of a passing record of `calm`, each with one thing wrong, and the check that must find it."""

    def pick(kind: str, having: str = "t1", **fields: object) -> Event:
        found = [event for event in events[kind] if having in event and fields.items() <= event.items()]
        return found[len(found) * 2 // 3]

    def alter(old: Event, **fields: object) -> Events:
        kept = [e | fields if e is old else e for e in events[old["kind"]] if fields or e is not old]
        return events | {old["kind"]: kept}

    def add(kind: str, *new: Event) -> Events:
        return events | {kind: [*events[kind], *new]}

    history = History(events)
    read, dump = pick("read", node="sidecar-1", via="http"), pick("read", "digest")
    ack, log, end = pick("answer", node="writer-1", status=200), events["log"][-1], events["end"][0]
    write = next(write for write in events["write"] if write["id"] == ack["id"])
    doubled = read["rows"] | {TOTAL: read["rows"][TOTAL] | {"java": str(int(read["rows"][TOTAL]["java"]) + 1)}}
    stale = read | {"position": 0, "version": 1, "t0": end["t1"], "t1": end["t1"]}
    late, listing = read | {"t0": read["t0"] + 2, "staleness_ms": 1500}, events["versions"][-1]
    round_, stamp = events["round"][-1], {"at": min(history.ends - {0}), "offsets": None}
    twice = listing | {"versions": [listing["versions"][0] | {"version": 999}]}
    backup, since = events["backup"][-1], read["t0"] - 10
    lagging = next(r for r in events["read"] if "staleness_ms" in r and history.feed_age(r["position"], r["t0"]) > 0.2)
    yield "a retry with new positions", data.saved_once, add("answer", ack | {"first": end["position"] + 1})
    yield "two writes at one position", data.saved_once, alter(ack, first=ack["first"] - 1, last=ack["last"] - 1)
    yield "a lost last write", data.saved_once, alter(end, position=end["position"] - 2)
    yield "another log at one origin", data.saved_once, alter(log, digest=log["digest"] + 1)
    yield "another's name on a change", data.right_writers, alter(log, writers=["http-1"] * len(log["writers"]))
    yield "a log with no names", data.right_writers, alter(log, writers=[None] * len(log["writers"]))
    yield "a reused number accepted", data.right_answers, alter(pick("probe", expected="reused_number"), error=None)
    yield "an invalid write saved", data.right_answers, alter(write, valid=False)
    yield "a call with no answer", data.right_answers, alter(ack)
    yield "a write saved before it was sent", data.in_order, alter(write, t1=ack["t1"] + 0.001)
    yield "an old read at an origin", data.in_order, add("read", late | {"node": "origin-1"})
    yield "a doubled increment", data.whole_states, alter(read, rows=doubled)
    yield "a missing row", data.whole_states, alter(read, rows=read["rows"] | {TOTAL: None})
    yield "a wrong row in a dump", data.whole_states, alter(dump, digest=dump["digest"] + 1)
    yield "a wrong version", data.whole_states, alter(read, version=999)
    yield "half a write", data.whole_states, alter(read, position=read["position"] - 1)
    yield "a write lost at the seam", data.whole_states, alter(events["build"][0], stamp=stamp)
    yield "a wrong row in a backup", data.whole_states, alter(backup, digest=backup["digest"] + 1)
    yield "a backup's offset behind", data.exact_backups, alter(backup, offsets=backup["offsets"] | {"feed-1": 1})
    yield "a backup without its writers", data.exact_backups, alter(backup, numbers={})
    yield "a process that goes back", data.never_back, add("read", late)
    yield "changes that a listener missed", data.heard_once, alter(pick("heard", "keys"))
    yield "an id published twice", data.published_once, add("versions", twice)
    yield "a vetoed version served", data.published_once, add("veto", read | {"kind": "veto"})
    yield "staleness below the truth", time.honest_staleness, add("read", late)
    yield "a feed's lag left out", time.honest_feed_lag, alter(lagging, staleness_ms=190)
    yield "an old version called fresh", time.honest_old_version, add("read", stale | {"staleness_ms": 0})
    yield "an old subscriber that says live", time.serves_cut_off, add(
        "left_old", read | {"t0": since, "orphaned": since}
    )
    yield "a refusal once ready", time.honest_readiness, add(
        "refusal", late | {"kind": "refusal", "error": "not_ready"}
    )
    yield "a forgotten subscriber", time.stays_counted, alter(events["fleet"][-1], subscribers=[])
    yield "a subscriber left behind", time.goes_on, add("read", stale | {"t0": round_["t1"] - 0.001})
    yield "an old version after --wait", time.wait_reaches_all, add("read", stale)
    yield "a snapshot load", time.no_reloads, add("no_snapshots", {"t0": 0, "t1": end["t1"]})
    yield "an end short of the head", time.recovers, alter(end, version=999)


def missed_plants(events: Events) -> Iterator[str]:
    general = plants if events["run"][0]["scenario"] == "calm" else stories.plants
    for name, check, planted in [*general(events), *cluster.plants(events), *backlogs.plants(events)]:
        if not any(check(History(planted))):
            yield f"{check.__name__} missed a planted fault: {name}"
