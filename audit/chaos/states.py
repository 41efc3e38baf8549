"""What is wrong with one answer, if anything: its place in the log, its rows, its age or its clock."""

from collections.abc import Callable
from typing import Any

from ..record import Event
from .case import Case
from .history import History
from .model import holds, shown, unpack

Wrong = tuple[Any, ...] | None  # A promise, and how it is broken.


def wrong_state(case: Case, h: History, e: Event) -> Wrong:
    if e["position"] > len(h.log):
        return "never_lost", "a position that the log lacks"
    if e["position"] not in h.ends:
        return "whole_writes", "half a write"
    if case.built and e["version"] not in h.versions:
        return "stable_listings", "a version that nobody lists"
    return None


def wrong_rows(case: Case, h: History, e: Event) -> Wrong:
    version, position, parts = e["version"], e["position"], case.parts(e)
    time = e.get("time") or h.time(position)
    if "blob" in e and (wrong := _wrong_table(case, h, e, time) or _wrong_cursors(case, h, e)):
        return wrong
    for key, row in e.get("rows", {}).items():
        if row not in (right := h.shows(version, position, time, key)):
            return "right_rows", key, row, "not", right, h.sources(version).get(key, {}).get("id")
    held, unheld = e.get("rows", e.get("values", ())), e.get("unheld", ())
    if not any(all(holds(part, k) for k in held) and not any(holds(part, k) for k in unheld) for part in parts):
        return "right_slice", "keys of another slice"
    if "values" in e:  # Redis gives no time, so some second must fit every answer.
        seconds = range(int(e["t1"] + case.wall) + 1, max(h.time(position), int(e["t0"] + case.wall) - 15) - 1, -1)
        if e["split"] or not any(_redis_agrees(h, e, second) for second in seconds):
            return "right_redis", e["values"], e["extra"]
    if "count" in e and not case.options.has_deadlines(case.table) and case.counts["reads"] % 400 == 0:
        there = {key: [row is not None for row in h.rows(version, position, key)] for key in h.keys(version)}
        slices = ([each for key, each in there.items() if holds(part, key)] for part in parts)
        if not any(sum(map(all, rows)) <= e["count"] <= sum(map(any, rows)) for rows in slices):
            return "right_slice", "the count of rows"
    return None


def _wrong_table(case: Case, h: History, e: Event, time: int) -> Wrong:
    version, position, got = e["version"], e["position"], unpack(e["blob"])
    if not len(got) == e["lines"] == e.get("stated", len(got)):
        return "whole_tables", "the count of rows", len(got)
    differ = [k for k in h.keys(version) | got.keys() if got.get(k) not in h.shows(version, position, time, k)]
    ways = ([k for k in differ if holds(part, k)] + [k for k in got if not holds(part, k)] for part in case.parts(e))
    wrong: list[str] = min(ways, key=len)
    examples = [(key, got.get(key), "not", h.shows(version, position, time, key)) for key in wrong[:2]]
    return ("whole_tables", len(wrong), "rows:", examples) if wrong else None


def _wrong_cursors(case: Case, h: History, e: Event) -> Wrong:
    for name, value in e.get("cursors", {}).items():
        mine = [
            w for i, (_, last) in h.places.items() if last <= e["position"] and (w := case.writes[i])["who"] == name
        ]
        source = name.startswith("src")
        rewinds = source and case.table == "spend"
        if mine and not rewinds and value != mine[-1]["through" if source else "seq"]:
            return "exact_backups", name, "is not at", value
    return None


def _redis_agrees(h: History, e: Event, time: int) -> bool:
    for key, values in e["values"].items():
        rows = [shown(row, time) for row in h.rows(e["version"], e["position"], key)]
        if values not in [row and {name: tag[0] for name, tag in row.items()} for row in rows]:
            return False
    key, *answers = e["extra"]
    return any(
        [[(row or {}).get(name, [0, -2])[1] or -1 for name in ("t0", "n0")], row is not None, len(row or ())] == answers
        for row in (shown(row, time) for row in h.rows(e["version"], e["position"], key))
    )


def wrong_age(case: Case, h: History, e: Event) -> Wrong:
    position, asked, at_origin = e["position"], e.get("asked", e["t0"]), e.get("via") == "origin"
    behind_since = h.saved_by(position)
    if at_origin and behind_since < asked:
        return "origin_at_head", "it lacks a change saved", round(asked - behind_since, 3), "s before"
    if at_origin and any(version > e["version"] and time < asked for version, time in h.live.items()):
        return "origin_at_head", "not the live version"
    if (
        "awaited" in e
        and case.lasting
        and (position < e["awaited"] and not case.eras or behind_since < e["called"] - 0.5)
    ):
        return "right_waits", "the wait ended early"
    if e.get("limit") and (e["stale"] is None or e["stale"] > e["limit"] + 1000 * (e["t1"] - e["t0"])):
        return "staleness_limit", "over the limit"
    if e.get("stale") is None:
        return None
    fresh = asked - e["stale"] / 1000 - 0.002
    if behind_since < fresh:
        return "honest_staleness", "understated by", round(fresh - behind_since, 3)
    if not at_origin and h.owed[position] < fresh:
        return "honest_feed_lag", "understated by", round(fresh - h.owed[position], 3)
    if e.get("version") and (late := [fresh - time for v, time in h.live.items() if v > e["version"] and time < fresh]):
        return "honest_old_version", "on an old version for", round(max(late), 3), "s more than it says"
    return None


def place(case: Case, e: Event, least: int, wrong: Callable[[Case, History, Event], Wrong]) -> int:
    """The era of the history that an answer is of. If it fits none, the nearest miss is reported."""
    misses = []
    for era in range(least, case.era(e["t1"]) + 1):
        h = case.histories[era]
        for nearness, check in enumerate((wrong_state, wrong, wrong_age)):
            if what := check(case, h, e):
                misses.append((nearness, era, what))
                break
        else:
            return era
    _, era, what = max(misses, key=lambda miss: miss[:2])
    case.broken(what[0], e, *what[1:], f"(history {era})" * bool(case.eras))
    return least


def true_time(case: Case, e: Event) -> None:
    if not e.get("time") or "cursors" in e:  # A backup has the time of its position.
        return
    if (early := e["time"] - e["t1"] - case.wall) > 0.05:
        case.broken("true_time" if early > 1 else "note early", e, "hides tags early by", round(early, 2))
    if e["k"] == "read" and (late := e["t0"] + case.wall - e["time"] - 1) > 1:
        case.broken("true_time" if late >= 4 else "note late", e, "shows tags late by", round(late, 2))
