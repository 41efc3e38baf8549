"""What each table must have held, worked out from a record."""

import math
from bisect import bisect_right
from collections import defaultdict
from datetime import datetime

from ..model import MARK, Change
from ..record import Event, Events
from .model import Row, changed, visible

EARLY_S = 0.1


def _meets_dropped_counter(built: Row, earlier: list[Change], change: Change) -> bool:
    """Whether it is an increment of a tag that the build lacks, and that no change since the cut has touched."""
    name = change.get("name")
    return (
        change["op"] == "increment"
        and name not in (built or {})
        and not any(each["op"] in ("put", "delete", "erase") for each in earlier)
        and not any(name in (each.get("name"), *each.get("tags", ()), *each.get("names", ())) for each in earlier)
    )


class Log:
    """One table, until it is dropped. Its changes are the origins', which `saved_once` holds against those sent."""

    def __init__(self, events: Events) -> None:
        self.events = events
        self.changes: list[Change] = [change for part in events["log"] for change in part["changes"]]
        self.by_key: dict[str, list[Change]] = defaultdict(list)
        for change in self.changes:
            if change["op"] != "sweep":
                self.by_key[change["key"]].append(change)
        self.versions = {v["version"]: v for listing in events["versions"] for v in listing["versions"]}
        listed = [(listing["t1"], v) for listing in reversed(events["versions"]) for v in listing["versions"]]
        self.live_by = {v["version"]: time for time, v in listed if v["state"] == "live"}
        self.builds = {build["id"]: build for build in events["build"]}
        self.keys = set(self.by_key).union(*(build["rows"] for build in events["build"]))
        self.timelines: dict[tuple[int | None, str], tuple[list[int], list[Row]]] = {}

        # saved_by[p] is the first time at which a client knew that a write past position p was saved.
        self.saved_by = [math.inf] * (len(self.changes) + 1)
        seen = [(write["answer"].get("last", 0), write["t1"]) for write in events["write"]]
        for position, time in seen + [(read["position"], read["t1"]) for read in events["read"]]:
            if 0 < position <= len(self.changes):
                self.saved_by[position - 1] = min(self.saved_by[position - 1], time)
        for position in reversed(range(len(self.changes))):
            self.saved_by[position] = min(self.saved_by[position : position + 2])

    def age(self, position: int, time: float) -> float:
        return max(0, time - self.saved_by[min(position, len(self.changes))])

    def time_at(self, position: int) -> int:
        return int(self.changes[min(position, len(self.changes)) - 1]["time"]) if position and self.changes else 0

    def timeline(self, version: int | None, key: str) -> tuple[list[int], list[Row]]:
        """The positions at which a version's row changes, and what it is from each on."""
        if (version, key) not in self.timelines:
            self.timelines[version, key] = self._timeline(version, key)
        return self.timelines[version, key]

    def _timeline(self, version: int | None, key: str) -> tuple[list[int], list[Row]]:
        entry, changes = self.versions.get(version, {}), self.by_key[key]
        if entry.get("rollback_of"):
            return self.timeline(entry["rollback_of"], key)
        build = self.builds.get(entry.get("id"), {"at": 0, "rows": {key: None}})
        if key not in build["rows"] or any(c["op"] == "erase" and c["position"] <= build["at"] for c in changes):
            return self.timeline(build["base"], key)
        later = [change for change in changes if change["position"] > build["at"]]
        positions = [0, *(change["position"] for change in later)]
        ways = [[build["rows"][key]]]
        for index, change in enumerate(later):
            ways = [[*rows, changed(rows[-1], change)] for rows in ways]
            if build.get("base") and _meets_dropped_counter(build["rows"][key], later[:index], change):
                ways = [[*rows[:-1], row] for rows in ways for row in self._left_of(rows[-1], change, build, entry)]
        if len(ways) > 1:  # The origin's time at one moment decided, so all reads must show the same way.
            reads = [read for read in self.events["read"] + self.events["export"] if read["version"] == version]
            seen = [
                (bisect_right(positions, read["position"]) - 1, self.time_of(read), read["rows"][key])
                for read in reads
                if key in read["rows"]
            ]
            ways.sort(key=lambda rows: sum(1 for place, time, row in seen if visible(rows[place], time) != row))
        return positions, ways[0]

    def _left_of(self, reset: Row, increment: Change, build: Event, version: Event) -> list[Row]:
        """A dropped counter is the live table's if that had expired by the job's time, and is else reset."""
        name, position = increment["name"], increment["position"]
        live = (self.row(build["base"], position, 0, increment["key"]) or {}).get(name)
        if not live or not live[1] or live[1] > datetime.fromisoformat(version["published"]).timestamp():
            return [reset]
        earliest = build["earliest_deadline"] or math.inf
        # A job that kept a tag judged by no later time. In a whole build, only one that had expired at the stamp counts.
        on_purpose = earliest <= (live[1] if "--changed-only" in build["flags"] else self.time_at(build["at"]))
        # With a stamp by offsets, a reset counts only the increments of an open window, and so ends like an expiry.
        if on_purpose and not any(flag.startswith("--at-offsets") for flag in build["flags"]):
            return [reset]
        answers = [run["answer"] for run in self.events["publish"] if run["id"] == build["id"]]
        built_at = max((answer.get("position", 0) for answer in answers), default=0)
        if 0 < built_at < position:
            return [reset]
        kept = (reset or {}) | {name: live}
        return [kept] if live[1] <= self.time_at(built_at) else [reset, kept]

    def time_of(self, read: Event) -> int:
        return int(read.get("time", self.time_at(read["position"])))

    def row(self, version: int, position: int, time: int, key: str) -> Row:
        positions, rows = self.timeline(version, key)
        return visible(rows[bisect_right(positions, position) - 1], time)


def log_of(event: Event) -> str:
    """A read of `temp` shows by its last write which table of that name it is of, unless that is empty."""
    if event["kind"] == "read" and event["table"] == "temp" and (mark := event["rows"].get(MARK)):
        return str(mark["id"][0].split()[0])
    return str(event.get("log", event["table"]))


class History:
    def __init__(self, events: Events) -> None:
        self.events = events
        parts: dict[str, Events] = defaultdict(lambda: defaultdict(list))
        for kind in ("write", "log", "read", "export", "versions", "build", "publish", "rollback", "dropped", "heard"):
            for event in events[kind]:
                parts[log_of(event)][kind].append(event)
        self.logs = {name: Log(part) for name, part in parts.items()}

    def of(self, *kinds: str) -> list[tuple[Log, Event]]:
        return [(log, event) for log in self.logs.values() for kind in kinds for event in log.events[kind]]

    def unix(self, time: float) -> float:
        (run,) = self.events["run"]
        return float(time + run["unix"] - run["t1"])

    def asked(self, read: Event) -> float:
        """A time before which its staleness cannot have been taken. A watch's line is sent after its own `time`."""
        if read["via"] == "watch" and "asked" not in read:
            return float(max(read["t0"], min(read["t1"], read["time"] - self.unix(0) - EARLY_S)))
        return float(read.get("asked", read["t0"]))

    def last_level(self, time: float) -> float:
        return float(max((level["t0"] for level in self.events["level"] if level["t1"] < time), default=0))

    def has_had(self, fault: str, event: Event, since: float = 0) -> bool:
        faults = (each for each in self.events["fault"] if each["fault"] == fault)
        return any(each["node"] == event["node"] and since < each["t1"] < event["t1"] for each in faults)

    def is_swollen(self, event: Event) -> bool:
        """Whether its table has outgrown the caps since all hosts were last level."""
        swells = (each for each in self.events["swell"] if each["table"] == event["table"])
        return any(self.last_level(event["t0"]) < each["t1"] < event["t1"] for each in swells)

    def slices(self, event: Event) -> list[str | None]:
        """What the host may have held of the table. Attached readers keep a slice until an agent serves the next."""
        node, table, since = event["node"], event["table"], event["t0"]
        if event["via"] not in ("http", "dump", "view"):
            since = self.last_level(since)
        starts = [start for start in self.events["holding"] if start["node"] == node and start["t1"] < event["t1"]]
        first = max(0, sum(start["t1"] < since for start in starts) - 1)
        return [start["tables"].get(table) for start in starts[first:]]
