"""One table's part of a record, and what the checks have made of it so far."""

import json
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable
from operator import itemgetter
from pathlib import Path

from ..record import Event, Events
from .history import History
from .options import Options, has_builds

TIMES = ("t0", "t1", "opened", "asked", "called")
BULKY = ("rows", "blob", "events", "changes", "values", "table", "k", "unheld", "extra")


def load(folder: Path, table: str) -> Events:
    events: Events = defaultdict(list)
    mark = f'"table":"{table}"'.encode()
    for path in (folder / "record").iterdir():
        with path.open("rb") as file:
            for line in (line for line in file if line.endswith(b"\n")):
                if line.startswith(b'{"k":"rollback"'):
                    events["any_rollback"].append(json.loads(line))
                if mark in line[:200] or path.name == "main.jsonl" or b"harness_error" in line[:30]:
                    if (event := json.loads(line)).get("table", table) == table:
                        events[event["k"]].append(event)
    for each in events.values():
        each.sort(key=itemgetter("t1"))
    for kind in ("read", "synced", "heard", "published") if events["end"] else ():
        # Those after the log was last read have nothing to be held against.
        events[kind] = [e for e in events[kind] if e["t1"] < events["log"][-1]["t0"]]
    return events


class Case:
    def __init__(self, events: Events, table: str) -> None:
        begin = events["begin"][0]
        self.events, self.table, self.options = events, table, Options(**begin["options"])
        self.began: float = begin["t0"]
        self.wall: float = begin["wall"]  # Adding it to a time gives Unix time.
        self.built, self.lasting = has_builds(table), table != "temp"
        self.eras: list[float] = [e["t1"] for e in events["era"] if not e.get("first")]  # When later histories began.
        self.builds = {e["id"]: e for e in events["build"]}
        self.histories = [History(self.builds) for _ in range(len(self.eras) + 1)]
        self.starts = {(e["node"], e["run"]): e for e in events["start"]}
        self.writes = {e["id"]: e for e in events["write"]}
        self.reads: dict[tuple[str, int | str], list[Event]] = defaultdict(list)  # Of hosts, by process.
        self.found: dict[str, list[str]] = defaultdict(list)
        self.counts: Counter[str] = Counter()

    def broken(self, promise: str, event: Event, *what: object) -> None:
        """A promise that begins with `note` is only for a person to judge."""
        short = {
            k: round(v - self.began, 3) if k in TIMES else v
            for k, v in event.items()
            if k not in BULKY and (k != "lines" or isinstance(v, int))
        }
        self.found[promise].append(f"{self.table}: {' '.join(map(str, what))[:700]} | {str(short)[:900]}")

    def era(self, time: float) -> int:
        return bisect_right(self.eras, time)

    def of(self, event: Event) -> History:
        return self.histories[self.era(event["t1"])]

    def faults(self, t0: float, t1: float, which: Callable[[Event], bool]) -> list[Event]:
        return [fault for fault in self.events["healed"] if fault["t0"] <= t1 and fault["t1"] >= t0 and which(fault)]

    def parts(self, e: Event) -> set[tuple[int, ...]]:
        """The slices that an answer may be of. An attached reader outlives its agents, so it can see any of theirs."""
        if e["via"] in ("origin", "export"):
            return {(0, 1)}
        return {
            tuple(start["slices"][self.table])
            for (node, run), start in self.starts.items()
            if node == e["node"] and (run == e["run"] or isinstance(e["run"], str) and start["t1"] < e["t1"])
        }
