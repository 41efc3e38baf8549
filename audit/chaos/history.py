"""One log of a table with its versions, and the rows that each version must have at each position."""

from bisect import bisect_right
from collections import defaultdict
from math import inf
from typing import Any

from ..model import Change
from ..record import Event
from .model import Brief, Row, Tags, after, brief_row, shown

Build = Event
Line = tuple[list[int], list[Row]]  # The positions at which a row changes, and what it is from each on.


def _position(change: Change) -> Any:
    return change["position"]


class History:
    """A table has another after it is created again, or after all origins went back to old disks."""

    def __init__(self, builds: dict[str, Build]) -> None:
        self.log: list[Change] = []
        self.by_key: dict[str, list[Change]] = defaultdict(list)
        self.ends = {0}  # The positions at which writes end.
        self.places: dict[str, tuple[int, int]] = {}  # Each write's first and last position.
        self.overtaken: set[str] = set()  # The writes that follow a later one of their writer.
        self.sent: dict[int, float] = {}  # When each change was first sent.
        self.saved: list[float] = []  # When anyone had first seen a change after each position.
        self.owed: list[float] = []  # The same, for the input of a continuous feed.
        self.over = inf  # When another history had replaced this one.
        self.due: dict[int, set[str]] = defaultdict(set)  # The keys that may have a tag with each deadline.

        self.builds = builds  # By id.
        self.listed: dict[str, float] = {}  # When each id was first listed.
        self.versions: dict[int, Event] = {}
        self.live: dict[int, float] = {}  # When each version was first listed as live.
        self.stopped: dict[int, float] = {}  # The same, as halted or withdrawn.
        self.halted: set[int] = set()
        self.blamed: dict[int, int] = {}  # The version for whose kept changes each was halted.
        self.kept: dict[int, list[int]] = {}  # The --changed-only versions that a whole one keeps, oldest first.
        self.ways: dict[int, list[int]] = {}  # The versions between it and its cut's, newest first.
        self.unkept: dict[int, dict[str, Build]] = {}  # Its sources if it had kept none.
        self._sources: dict[int, dict[str, Build]] = {}
        self._lines: dict[tuple[str | None, str], list[Line]] = {}

    def time(self, position: int) -> int:
        return int(self.log[position - 1]["time"]) if position else 0

    def saved_by(self, position: int) -> float:
        """The earliest time at which anyone had seen a change after this position."""
        return min(self.over, self.saved[position] if position < len(self.saved) else inf)

    def build(self, version: int) -> Build:
        return self.builds[self.versions[version]["id"]]

    def behind(self, version: int) -> int:
        """The version that a rollback stands for."""
        target = self.versions.get(version, {}).get("rollback_of")
        return self.behind(target) if target else version

    def keys(self, version: int) -> set[str]:
        return self.sources(version).keys() | self.by_key.keys()

    def rows(self, version: int, position: int, key: str) -> list[Row]:
        """The rows that the key may have. There are two if an `unerase` raced with a publish."""
        return self.rolled(self.sources(version).get(key), position, key)

    def shows(self, version: int, position: int, time: int, key: str) -> list[Brief]:
        return [brief_row(shown(row, time)) for row in self.rows(version, position, key)]

    def sources(self, version: int) -> dict[str, Build]:
        """For each key, the build that gave the version its row."""
        if version not in self._sources:
            listing = self.versions.get(version, {})
            if listing.get("rollback_of"):
                sources = self.sources(listing["rollback_of"])
            elif build := self.builds.get(listing.get("id", "")):
                sources = self.sources(build["base"] or 0) | dict.fromkeys(build["rows"], build)
            else:
                sources = {}
            self._sources[version] = sources
            if version in self.kept:
                self._keep(version)
        return self._sources[version]

    def rolled(self, build: Build | None, position: int, key: str) -> list[Row]:
        if key not in self.by_key:
            return [build["rows"][key] if build else None]
        return [rows[bisect_right(positions, position) - 1] for positions, rows in self.lines(build, key)]

    def lines(self, build: Build | None, key: str) -> list[Line]:
        """A key's rows through the log, from the build on."""
        name = build["id"] if build else None, key
        if name not in self._lines:
            self._lines[name] = self._trace(build, key) if build else [self._line(None, 0, key)]
        return self._lines[name]

    def _between(self, key: str, start: int, end: float) -> list[Change]:
        changes = self.by_key.get(key, [])
        return changes[bisect_right(changes, start, key=_position) : bisect_right(changes, end, key=_position)]

    def _line(self, row: Row, start: int, key: str) -> Line:
        positions, rows = [0], [row]
        for change in self._between(key, start, inf):
            positions.append(change["position"])
            rows.append(after(rows[-1], change))
        return positions, rows

    def _trace(self, build: Build, key: str) -> list[Line]:
        at, lines = build["at"], []
        if "kept" in build:
            return [self._line(row, at, key) for row in build["kept"][key]]
        marks = [c for c in self.by_key.get(key, []) if c["op"] in ("erase", "unerase")]
        erased = [c["op"] for c in marks if c["position"] <= at][-1:] == ["erase"]
        if erased:  # The build's row is ignored.
            lines += self.lines(self.sources(build["base"] or 0).get(key), key)
        lifts = [c["position"] for c in marks if c["op"] == "unerase" and c["position"] > at]
        if not erased or any(self.sent[position] < self.listed[build["id"]] for position in lifts):
            if through := build.get("through"):
                lines.append(self._line(self._merged(build, key), through, key))
            else:
                lines.append(self._line(build["rows"][key], at, key))
        return lines

    def _merged(self, build: Build, key: str) -> Row:
        """A row that a job corrected under a stamp by offsets, as docs/reference/stamps.md merges it with the log."""
        built, changes = build["rows"][key], self._between(key, build["at"], build["through"])
        if not changes:
            return built and dict(built)

        def included(change: Change) -> bool:
            return "source" in change and change["offset"] <= build["offsets"][change["source"]]

        def overwrites(change: Change, name: str) -> bool:
            return change["op"] in ("put", "delete", "erase") or name in change.get("tags", change.get("names", ()))

        live, row = self.rows(build["base"], build["through"], key)[0] or {}, {}
        for name in {*built, *live}:
            last = max((i for i, change in enumerate(changes) if overwrites(change, name)), default=-1)
            if last >= 0 and not included(changes[last]):
                tag = live.get(name)
            else:
                tag = built.get(name)
                for change in changes[last + 1 :]:
                    if change.get("name") == name and not included(change):
                        tag = [str(int(tag[0] if tag else 0) + change["by"]), 0]
            if tag:
                row[name] = tag
        decisive = [change for change in changes if change["op"] != "remove_tags"][-1:]
        return None if any(not included(c) and c["op"] in ("delete", "erase") for c in decisive) else row

    def _keep(self, version: int) -> None:
        build, kept, own = self.build(version), self.kept[version], self._sources[version]
        at = max(build.get("through", build["at"]), *(self.build(hourly)["at"] for hourly in kept))
        keys = {key for hourly in kept for key in self.build(hourly)["rows"]}
        rows = {key: each for key in keys if (each := self.with_kept(build, own.get(key), kept, key, at))}
        both = {"id": build["id"] + "+kept", "at": at, "rows": {k: each[0] for k, each in rows.items()}, "kept": rows}
        self.unkept[version], self._sources[version] = own, own | dict.fromkeys(rows, both)

    def with_kept(self, build: Build, source: Build | None, kept: list[int], key: str, end: int) -> list[Row]:
        """The rows that a key may have at position `end`, if a whole build keeps these versions' changes as it keeps
        the log's. So each acts like a write at its cut. There are none if none of them changed the row."""
        at, changed = build.get("through", build["at"]), False
        rows = self.rolled(source, at, key)
        left_out = (build["rows"][key] if key in build["rows"] else shown(rows[0], self.time(build["at"]))) is None

        def replay(to: int) -> None:
            nonlocal at, rows
            for change in self._between(key, at, to):
                rows = [after(row, change) for row in rows]
            at = max(at, to)

        for version in kept:
            if key not in (hourly := self.build(version))["rows"]:
                continue
            replay(hourly["at"])
            then, edited = self.time(hourly["at"]), []
            for old in (shown(row, then) for row in self.rows(hourly["base"], hourly["at"], key)):
                for new, later in zip(self.rows(version, hourly["at"], key), self.rows(version, at, key)):
                    if (new := shown(new, then)) == old:
                        edited += rows
                        continue
                    changed = True
                    whole = new is None or left_out
                    edited += [later if whole else _edited(shown(row, self.time(at)), old, new, later) for row in rows]
            rows = [row for i, row in enumerate(edited) if row not in edited[:i]]
        replay(end)
        return rows if changed else []


def _edited(row: Row, old: Row, new: Row, later: Row) -> Row:
    """The row with the tags that differ between `old` and `new`, as they are in `later`."""
    names = {name for name in {*(old or ()), *(new or ())} if (old or {}).get(name) != (new or {}).get(name)}
    put: Tags = {name: tag for name, tag in (later or {}).items() if name in names}
    if row is None and old is not None and not put:
        return None
    return {name: tag for name, tag in (row or {}).items() if name not in names} | put
