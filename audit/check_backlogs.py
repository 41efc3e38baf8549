"""Checks what a feed's backlog loses to an erasure, by docs/reference/erasure.md, and plants faults to prove that."""

import math
from typing import Iterator, NamedTuple

from .check_data import saved_once
from .check_stories import Check
from .history import History, brief, offsets_in
from .model import Change
from .record import Events

BEHIND_S = 1
CLOCKS_S = 0.1  # The origins know each other's clocks only to a round trip, and assume the worst.


class Risky(NamedTuple):
    """A feed's change that brings data to a key which another sender had erased before, last at `erasure`."""

    position: int
    change: Change
    erasure: int
    produced: float
    sent: float
    answered: float
    erased_meanwhile: bool  # That erasure was sent after it was produced, and acknowledged before it was sent.


def _risky(history: History) -> Iterator[Risky]:
    erasures: dict[str, tuple[int, float]] = {}
    acks = {ack["id"]: ack for ack in history.acks}
    for first, write_id in sorted((min(firsts), write_id) for write_id, firsts in history.firsts.items()):
        write, ack = history.writes[write_id], acks.get(write_id, {})
        sent, answered = ack.get("t0", write["t1"]), ack.get("t1", math.inf)
        for position, change in enumerate(write["changes"], first):
            if "source" not in change:
                if change["op"] == "erase":
                    erasures[change["key"]] = position, write["t1"]
            elif change["op"] in ("put", "set_tags", "increment") and change["key"] in erasures:
                erasure, asked = erasures[change["key"]]
                meanwhile = asked > write["t1"] and history.head_at(sent) >= erasure
                yield Risky(position, change, erasure, write["t1"], sent, answered, meanwhile)


def _excuse_fails(history: History, risky: Risky) -> str | None:
    """Why the record shows that this was no backlog. A token holds at least the position that its origin had shown."""
    events = history.events
    if not any(declared["t0"] < risky.answered for declared in events["declared"]):
        return "its sources were no continuous feed yet"
    proofs = [proof for proof in events["proof"] if proof["proved"] and proof["t1"] < risky.sent]
    shown: dict[tuple[str, int], float] = {}
    for read in events["read"]:
        if (read["position"] or 0) >= risky.erasure:
            shown.setdefault((read["node"], read["life"]), read["t1"])
    if any(shown.get((proof["node"], proof["life"]), math.inf) < proof["t0"] for proof in proofs):
        return "the feed had proved that it had passed the erasure"
    # After a fault, an origin may not know the lag at all.
    ends = [level["t1"] + BEHIND_S for level in events["level"]]
    faults = [
        (f["t1"], min((end for end in ends if end > f["t1"] + BEHIND_S), default=math.inf)) for f in events["fault"]
    ]
    calm = not any(start < risky.answered and risky.sent < end for start, end in faults)
    if calm and any(proof["t0"] > risky.answered - BEHIND_S + CLOCKS_S for proof in proofs):
        return "the feed was less than a second behind"
    return None


def only_backlogs_set_aside(history: History) -> Iterator[str]:
    at_risk = {risky.position: risky for risky in _risky(history)} if history.set_aside else {}
    for position, change in history.set_aside.items():
        if position not in at_risk:
            yield f"change {position} brings no data to a key that another sender erased: {change}"
        elif reason := _excuse_fails(history, at_risk[position]):
            yield f"change {position} was set aside, though {reason}: {at_risk[position]}"
    for listing in history.events["set_aside"]:
        offsets = offsets_in(listing)
        if any(e["error"] != "erasure_undated" or e.get("key") or e.get("value") for e in listing["records"]):
            yield f"a right record was called unusable, or its copy was kept: {brief(listing)}"
        if history.events["end"] and not sum(e["records"] for e in listing["records"]) == len(offsets) == len(
            history.set_aside
        ):
            yield f"it does not list each of the {len(history.set_aside)} changes once: {brief(listing)}"


def _surely_backlog(history: History, risky: Risky) -> bool:
    declared = any(event["t1"] < risky.produced for event in history.events["declared"])
    return declared and risky.erased_meanwhile and risky.sent - risky.produced > BEHIND_S


def backlogs_stay_erased(history: History) -> Iterator[str]:
    for risky in _risky(history) if history.events["set_aside"] else ():
        if _surely_backlog(history, risky) and risky.position not in history.set_aside:
            yield f"it waited in the feed while its key was erased, and was saved: {risky}"


CHECKS: list[Check] = [only_backlogs_set_aside, backlogs_stay_erased]


def plants(events: Events) -> Iterator[tuple[str, Check, Events]]:
    """Copies of a passing record of `erasure`, each with one thing wrong, and the check that must find it."""

    def listing(change: Change) -> Events:
        more = [
            {
                "error": "erasure_undated",
                "records": 1,
                "source": change["source"],
                "message": f"Their offsets: {change['offset']}",
            }
        ]
        return events | {"set_aside": [e | {"records": e["records"] + more} for e in events["set_aside"]]}

    def in_each_entry(**fields: object) -> Events:
        return events | {
            "set_aside": [e | {"records": [r | fields for r in e["records"]]} for e in events["set_aside"]]
        }

    if events["run"][0]["scenario"] != "erasure":
        return
    history = History(events)
    at_risk = list(_risky(history))
    passed = next(r for r in reversed(at_risk) if "passed" in (_excuse_fails(history, r) or ""))
    harmless = next(change for change in history.log if "source" in change)
    yield "a change set aside long after its erasure", only_backlogs_set_aside, listing(passed.change)
    yield "a change set aside with no erasure", only_backlogs_set_aside, listing(harmless)
    yield "a backlog with its copy", only_backlogs_set_aside, in_each_entry(value="u0")
    yield "a list that hides a change", saved_once, in_each_entry(message="")
    yield "a backlog that is saved", backlogs_stay_erased, in_each_entry(message="")
