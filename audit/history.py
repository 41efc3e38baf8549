"""What must have happened, worked out from a record: the log, when each position was saved, and each version's build."""

import itertools
import math
import re
from bisect import bisect_left

from .model import Change
from .record import Event, Events


def offsets_in(listing: Event) -> set[tuple[str, int]]:
    """Each entry's message ends with its offsets, such as `7, 9-11`."""
    return {
        (entry["source"], offset)
        for entry in listing["records"]
        for first, last in re.findall(r"(\d+)-?(\d*)", entry.get("message", "").partition("offsets: ")[2])
        for offset in range(int(first), int(last or first) + 1)
    }


class History:
    def __init__(self, events: Events) -> None:
        self.events = events
        self.writes = {write["id"]: write for write in events["write"]}
        self.acks = [answer for answer in events["answer"] if answer["status"] == 200]
        # The log is made of what the writers sent. The origins' copy only places the writes that had no answer.
        self.firsts: dict[str, set[int]] = {}
        marks = [mark for log in events["log"] for mark in log["marks"]]
        for write_id, first in [(ack["id"], ack["first"]) for ack in self.acks] + marks:
            self.firsts.setdefault(write_id, set()).add(first)
        self.log: list[Change] = []
        self.senders: list[str] = []
        self.ends = {0}
        self.broken: str | None = None
        for first, write_id in sorted((min(firsts), write_id) for write_id, firsts in self.firsts.items()):
            if first != len(self.log) + 1:
                self.broken = f"write {write_id} is at {first}, but the writes before it end at {len(self.log)}"
                break
            self.log += self.writes[write_id]["changes"]
            self.senders += [self.writes[write_id]["writer"]] * len(self.writes[write_id]["changes"])
            self.ends.add(len(self.log))

        # A feed's change that the origins list as set aside is logged as one that does nothing. `check_backlogs` judges it.
        self.listed = [offsets_in(listing) for listing in events["set_aside"]]
        aside = set().union(*self.listed)
        self.set_aside = {p: c for p, c in enumerate(self.log, 1) if (c.get("source"), c.get("offset")) in aside}
        for position, change in self.set_aside.items():
            kept = {field: change[field] for field in ("key", "source", "offset")}
            self.log[position - 1] = kept | {"op": "remove_tags", "names": []}

        # saved_by[p] is the first time at which any client knew that position p, or a later one, was saved.
        sightings = [(ack["last"], ack["t1"]) for ack in self.acks]
        sightings += [(event["position"] or 0, event["t1"]) for event in events["read"] + events["cut"]]
        seen = [math.inf] * (max((position for position, _ in sightings), default=0) + 2)
        for position, time in sightings:
            seen[position] = min(seen[position], time)
        for position in reversed(range(len(seen) - 1)):
            seen[position] = min(seen[position : position + 2])
        self.saved_by = seen

        # The continuous feed's writes in the log's order, and the first time at which any from each on was produced.
        declared = min((event["t1"] for event in events["declared"]), default=math.inf)
        fed = [write for write in events["write"] if "source" in write["changes"][0] and write["t1"] > declared]
        placed = sorted((min(self.firsts.get(write["id"], [math.inf])), write["t1"]) for write in fed)
        self.fed_at = [first for first, _ in placed]
        self.produced = [*itertools.accumulate((time for _, time in reversed(placed)), min, initial=math.inf)][::-1]

        self.versions = {v["version"]: v for listing in events["versions"] for v in listing["versions"]}
        self.builds = {build["id"]: build for build in events["build"]}
        for publish in events["publish"]:
            if publish["code"] == 0:
                self.versions.setdefault(publish["answer"]["version"], {"id": publish["id"], "rollback_of": None})

    def head_at(self, time: float) -> int:
        """The highest position that some client knew to be saved before this time."""
        return max(0, bisect_left(self.saved_by, time) - 1)

    def age(self, position: int, time: float) -> float:
        """The state at this position was, at this time, at least so many seconds out of date."""
        return max(0, time - self.saved_by[min(position + 1, len(self.saved_by) - 1)])

    def feed_age(self, position: int, time: float) -> float:
        """The state at this position had, at this time, lacked a record of the feed for at least so many seconds."""
        return max(0, time - self.produced[bisect_left(self.fed_at, position + 1)])

    def build_of(self, version: int | None) -> str | None:
        entry = self.versions.get(version, {})
        if entry.get("rollback_of"):
            return self.build_of(entry["rollback_of"])
        return entry["id"] if entry.get("id") in self.builds else None

    def by_process(self, *kinds: str) -> dict[tuple[str, int], list[Event]]:
        processes: dict[tuple[str, int], list[Event]] = {(s["node"], s["life"]): [] for s in self.events["start"]}
        for event in itertools.chain(*(self.events[kind] for kind in kinds)):
            processes.get((event["node"], event["life"]), []).append(event)
        return processes


def brief(event: Event) -> str:
    bulky = ("rows", "changes", "marks", "writers", "keys", "table")
    return str({name: value for name, value in event.items() if name not in bulky})
