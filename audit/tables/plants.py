"""Copies of a passing record, each with one thing wrong, and the check that must find it."""

from typing import Callable, Iterator

from ..model import BUILD, MARK
from ..record import Event, Events
from . import checks
from .history import History, log_of
from .model import holds


def plants(events: Events) -> Iterator[tuple[str, Callable[[History], Iterator[str]], Events]]:
    def pick(kind: str, test: Callable[[Event], object] = bool, **fields: object) -> Event:
        found = [event for event in events[kind] if fields.items() <= event.items() and test(event)]
        return found[len(found) // 2]

    def alter(old: Event, **fields: object) -> Events:
        return few | {old["kind"]: [e | fields if e is old else e for e in few[old["kind"]]]}

    def add(*new: Event) -> Events:
        return few | {new[0]["kind"]: [*few[new[0]["kind"]], *new]}

    def rows_at(read: Event, time: int) -> Event:
        return {key: log.row(read["version"], read["position"], time, key) for key in read["rows"]}

    def other_time(via: str, by: int) -> Events:
        read = pick("read", lambda r: rows_at(r, r["time"] + by) != r["rows"], via=via, table="ids")
        return add(read | {"rows": rows_at(read, read["time"] + by)})

    few: Events = events | {"read": [read for read in events["read"][::10] if "lines" not in read], "export": []}
    log, end = History(events).logs["ids"], events["end"][0]["t1"]
    oldest = log.row(1, 0, 0, BUILD)
    read = pick("read", lambda r: r["rows"].get(BUILD, oldest) != oldest, node="sidecar-1", via="c", table="ids")
    late = read | {"t0": end, "asked": end, "t1": end}
    dump = pick("read", node="sidecar-2", via="dump", table="ids")
    outside = next(key for key in log.keys if not holds(dump["slice"], key))
    write = pick("write", lambda w: "first" in w["answer"], log="spend")
    part = next(p for p in events["log"] if p["log"] == "spend" and any("expires" in c for c in p["changes"]))
    build = log.builds[read["rows"][BUILD]["id"][0]]
    dropped = pick("read", lambda r: log_of(r) == "temp#1", via="go")
    dropped = dropped | {"position": len(History(few).logs["temp#1"].changes), "asked": end, "staleness_ms": 50}
    refusal = late | {"kind": "refusal", "keys": [MARK]}
    listing, status = pick("versions", log="ids"), pick("status")
    first = listing["versions"][0]

    yield "a write in another table", checks.saved_once, alter(write, log="ids")
    yield "a write at another position", checks.saved_once, alter(write, answer=write["answer"] | {"first": 1})
    yield "a doubled write", checks.saved_once, add(part)
    bare = [{name: value for name, value in change.items() if name != "expires"} for change in part["changes"]]
    yield "deadlines lost in the log", checks.saved_once, alter(part, changes=bare)
    for via in ("http", "java", "c", "go", "python", "watch"):
        yield f"an expired tag shown by {via}", checks.whole_states, other_time(via, -1)
    yield "a tag gone a second early", checks.whole_states, other_time("http", 1)
    yield "a delta that was skipped", checks.whole_states, add(read | {"version": 1})
    yield "half a write", checks.whole_states, add(
        read | {"position": write["answer"]["first"], "table": "spend", "rows": {}}
    )
    undeleted = alter(build, rows=build["rows"] | {BUILD: None})
    yield "a row that a build deleted", checks.whole_states, undeleted | {"read": [read]}
    fewer = dict(list(dump["rows"].items())[1:])
    yield "a slice that lacks a row", checks.whole_states, add(dump | {"rows": fewer, "lines": len(fewer)})
    yield "an attached reader that goes back", checks.never_back, add(late)
    halt = listing | {"versions": [first | {"version": 999, "state": "halted"}]}
    ahead = late | {"position": len(log.changes)}
    left = add(ahead | {"version": 999}, ahead) | {"versions": [*few["versions"], halt]}
    yield "a halted version left under one agent", checks.never_back, left
    yield "a dropped table that returns", checks.never_back, add(dropped)
    yield "staleness that stands still", checks.honest_staleness, add(late | {"staleness_ms": 50})
    yield "a dropped table called fresh", checks.honest_staleness, add(dropped)
    yield "an old read at an origin", checks.honest_staleness, add(late | {"node": "origin-1"})
    yield "a view's time that stands still", checks.true_time, add(late)
    yield "a view's time ahead", checks.true_time, add(read | {"time": read["time"] + 20})
    yield "a log's time behind", checks.true_log_time, alter(write, t0=end)
    yield "a missing row outside the slice", checks.right_refusals, add(dump | {"rows": {outside: None}})
    yield "a held key refused", checks.right_refusals, add(refusal | {"error": "not_held"})
    yield "a table that is gone for a moment", checks.stays_ready, add(refusal | {"error": "not_ready"})
    yield "a change that a watch missed", checks.watches_join_up, add({"kind": "untold", "table": "ids"})
    yield "a table without its grant", checks.keeps_to_grants, alter(pick("overreach"), status=200)
    yield "an id published twice", checks.published_once, add(listing | {"versions": [first | {"version": 999}]})
    yield "a repair", checks.never_diverges, alter(status, tables={"ids": {"repairs": 1}})
    yield "a wrong stage", checks.never_diverges, add({"kind": "mismatch", "node": "sidecar-1", "line": ""})
    yield "a halt", checks.never_diverges, alter(listing, versions=[first | {"state": "halted"}])
    yield "no end", checks.recovers, few | {"end": []}
    head = late | {"position": len(log.changes), "staleness_ms": 50}
    yield "an old version called fresh", checks.honest_old_version, add(head | {"version": 1})
    middle = pick("round", lambda r: r["t1"] > r["t0"] + 0.1)["t0"] + 0.1
    yield "a host that stands still", checks.goes_on, add(read | {"position": 0, "t0": middle})
    yield "a writer's writes out of order", checks.in_order, few | {"log": few["log"][::-1]}
    line = {name: value for name, value in late.items() if name != "asked"} | {"via": "watch", "t0": 0}
    line |= {"time": History(few).unix(end), "staleness_ms": 50}
    yield "a watch's staleness that stands still", checks.honest_staleness, add(line)
    if not events["heard"]:
        return

    copy = pick("read", lambda r: "lines" in r, via="watch-small", table="ids")
    fewer = dict(list(copy["rows"].items())[1:])
    heard, review = pick("heard", lambda h: h.get("keys"), table="ids"), pick("review", table="ids", version=1)
    yield "a watcher that lacks a row", checks.whole_states, add(copy | {"rows": fewer, "lines": len(fewer)})
    yield "a watcher whose tags stay", checks.true_time, add(copy | {"asked": end, "staleness_ms": 50})
    yield "a change that a listener missed", checks.heard_once, alter(heard, keys="")
    yield "changes heard twice", checks.heard_once, alter(heard, keys=f"{heard['keys']} {heard['keys']}")
    yield "a vetoed version served", checks.serves_reviewed, alter(review, vetoed=True)
