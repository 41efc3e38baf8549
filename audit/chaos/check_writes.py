"""The log against what was sent, and the answers against the log."""

from bisect import bisect_left, bisect_right
from itertools import accumulate
from math import inf

from ..model import Change
from ..record import Event
from .case import Case
from .history import History
from .model import fits, tags_of

LATER_SWEEPS = 40  # Sweeps go on after the log was last read.
MISFITS = ("not_a_number", "overflow")


def one_log(case: Case) -> None:
    for e in case.events["log"]:
        log = case.of(e).log
        for position, change in enumerate(e["lines"], e["after"] + 1):
            if change["position"] != position:
                case.broken("one_log", e, "positions skip at", position)
            if position > len(log):
                log.append(change)
            elif log[position - 1] != change:
                case.broken("one_log", e, "two logs at", position, change, log[position - 1])


def saved_once(case: Case) -> None:
    for h in case.histories:
        h.log += [{"op": "sweep", "key": "", "time": h.time(len(h.log))}] * LATER_SWEEPS
        case.counts["sweeps"] -= LATER_SWEEPS
        position = 0
        newest: dict[str, float] = {}  # When each writer sent the newest of its writes so far.
        while position < len(h.log):
            change = h.log[position]
            if change["time"] < h.time(position):
                case.broken("true_log_time", change, "the log's time went back")
            if change["op"] == "sweep":
                h.ends.add(position := position + 1)
                case.counts["sweeps"] += 1
            elif write := change["key"] == "last" and case.writes.get(change.get("tags", {}).get("id")):
                if newest.get(write["who"], 0) > write["t1"]:
                    h.overtaken.add(write["id"])
                newest[write["who"]] = max(newest.get(write["who"], 0), write["t1"])
                h.ends.add(position := _take(case, h, write, position))
            else:
                case.broken("saved_whole", change, "no write starts here")
                position += 1
    ids = {write_id for h in case.histories for write_id in h.places}
    case.counts["writes saved"] = len(ids)
    case.counts["changes saved"] = sum(len(case.writes[write_id]["changes"]) for write_id in ids)


def _take(case: Case, h: History, write: Event, start: int) -> int:
    """Compares a write with the log after `start`, and returns where it ends."""
    logged = h.log[start : start + len(write["changes"])]
    if write["id"] in h.places:
        case.broken("saved_once", write, "saved twice")
    h.places[write["id"]] = start + 1, start + len(logged)
    if write["kind"] == "misnumbered":
        case.broken("right_numbers", write, "saved")
    if len(logged) != len(write["changes"]):
        case.broken("saved_whole", write, "saved in part")
    for sent, got in zip(write["changes"], logged):
        if not _same(case, write, sent, got) and not _withheld(case, h, write, sent, got):
            case.broken("saved_whole", write, sent, got)
            break
    for change in (change for change in logged if change["op"] != "sweep"):
        h.by_key[change["key"]].append(change)
        h.sent[change["position"]] = write["t1"]
        expires = change.get("expires")
        for deadline in expires.values() if isinstance(expires, dict) else [expires] if expires else []:
            h.due[deadline].add(change["key"])
    return start + len(logged)


def _same(case: Case, write: Event, sent: Change, got: Change) -> bool:
    if any(sent.get(k) != got.get(k) for k in ("op", "key", "tags", "names", "name", "by", "offset")):
        return False
    tags, deadline = sent.get("tags") or {sent.get("name", ""): ""}, sent.get("expires")
    if "ttl" in sent:
        deadline, ttl = max(tag[1] for tag in tags_of(tags, got.get("expires")).values()), int(sent["ttl"][:-1])
        if not got["time"] + ttl <= deadline <= got["time"] + ttl + 1:
            case.broken("right_deadlines", write, sent, got)
        elif (early := write["t1"] + case.wall + ttl - deadline) > 1:
            case.broken("note early deadline", write, round(early, 2))
    right_source = write["kind"] != "source" or got.get("source") == write["who"]
    return right_source and tags_of(tags, deadline) == tags_of(tags, got.get("expires"))


def _withheld(case: Case, h: History, write: Event, sent: Change, got: Change) -> bool:
    """A feed's change is left out if another writer erased its key, and the feed has not proved to be past that.
    It must then be set aside. See docs/reference/erasure.md."""
    nothing = {
        "op": "remove_tags",
        "names": [],
        "key": sent["key"],
        "offset": sent.get("offset"),
        "source": write["who"],
    }
    erasures = [c["position"] for c in h.by_key.get(sent["key"], []) if c["op"] == "erase" and "source" not in c]
    if not (nothing.items() <= got.items() and erasures and case.events["feed"]):
        return False
    seen = min(e["t1"] for e in case.events["log"] if case.of(e) is h and e["after"] + len(e["lines"]) >= erasures[-1])
    case.counts["changes withheld"] += 1
    return not any(seen < e["t0"] and e["t1"] < write["t1"] - 1 for e in case.events["proof"]) and any(
        source == write["who"] and first <= sent["offset"] <= (last or first)
        for e in case.events["set_aside"]
        for source, first, last in e["records"]
    )


def right_answers(case: Case) -> None:
    for h in case.histories:
        h.saved = [inf] * len(h.log)
    for e in case.events["answer"]:
        case.counts["write attempts"] += 1
        if write := case.writes.get(e["id"]):
            _judge(case, case.of(e), write, e)
    _date_positions(case)


def _judge(case: Case, h: History, write: Event, e: Event) -> None:
    place, error = h.places.get(e["id"]), e.get("error")
    if e["code"] == 200 or error == "wrong_offset" and e.get("offset") == write["through"] and not e.get("late"):
        if not place:
            return case.broken("never_lost", e, "acknowledged, and not in the log")
        if e["code"] == 200 and (e["first"], e["last"]) != place:
            case.broken("same_positions", e, "it is at", place)
        if e["id"] in h.overtaken:
            case.broken("in_order", e, "saved out of order")
        if h.time(place[1]) > e["t1"] + case.wall + 1:
            case.broken("true_log_time", e, "the log's time is ahead")
        h.saved[place[1] - 1] = min(h.saved[place[1] - 1], e["t1"])
    elif e["code"] == 400 or e.get("refused"):
        case.counts["refused writes"] += 1
        if place:
            case.broken("refused_saves_nothing", e, "refused, and saved at", place)
        if error not in MISFITS and not (error == "writes_lost" and case.eras):
            case.broken("takes_good_writes", e, "a good write was refused")
    elif e["code"] == 409 and write["kind"] == "misnumbered":
        if error not in ("skipped_number", "reused_number") or e["next_seq"] != write["next_seq"]:
            case.broken("right_numbers", e, "next is", write["next_seq"])
    elif e["code"] == 409:
        if not (
            e.get("late") and error in ("wrong_offset", "reused_number") and (write["kind"] == "source" or not place)
        ):
            case.broken("takes_good_writes", e, "an unexpected conflict")
    elif e["code"] not in (0, 421, 429, 503, 507):
        case.broken("takes_good_writes", e, "a final answer for a good write")


def _least_from_each(times: list[float]) -> list[float]:
    return list(accumulate(reversed(times), lambda a, b: min(a, b)))[::-1]


def _date_positions(case: Case) -> None:
    """Works out from when a reader at each position was behind."""
    events = case.events
    for e in events["log"]:
        if e["lines"] and (position := e["after"] + len(e["lines"])) <= len((h := case.of(e)).log):
            h.saved[position - 1] = min(h.saved[position - 1], e["t1"])
    for e in events["dropped"]:
        case.of(e).over = e["t1"] + 0.5
    for h, end in zip(case.histories, case.eras if case.lasting else []):
        h.over = min((e["t1"] for e in events["answer"] if e["t1"] > end and e["code"] == 200 and e["id"]), default=inf)
    declared = events["feed"][0]["t1"] + 1 if events["feed"] else inf
    for h in case.histories:  # A record of a continuous feed is owed from the moment that its input has it.
        owed = [inf] * (len(h.log) + 1)
        for write_id, (_, last) in h.places.items():
            if (write := case.writes[write_id])["kind"] == "source" and write["t1"] > declared:
                owed[last - 1] = write["t1"]
        h.saved, h.owed = _least_from_each(h.saved), _least_from_each(owed)


def increments_fit(case: Case) -> None:
    """Builds only copy the rows z0 to z2, so the log alone says whether an increment of them fits."""
    for h in case.histories:
        for key in ("z0", "z1", "z2"):
            for row, change in zip(h.lines(None, key)[0][1], h.by_key.get(key, [])):
                if change["op"] == "increment" and not fits(row, change):
                    case.broken("increments_fit", change, "an increment of", row)
    refusals = {e["id"]: e for e in reversed(case.events["answer"]) if e.get("error") in MISFITS}
    for e in refusals.values():
        h, write = case.of(e), case.writes[e["id"]]
        change = write["changes"][-1] | {"time": write["t1"] + case.wall - 2}
        positions, rows = h.lines(None, change["key"])[0]
        first = bisect_right(positions, bisect_left(h.saved, write["t1"])) - 1
        met = [row for p, row in zip(positions[first:], rows[first:]) if h.sent.get(p, 0) < e["t1"]]
        if change["op"] != "increment" or all(fits(row, change) for row in met):
            case.broken("takes_good_writes", e, "a good write was refused", change)
