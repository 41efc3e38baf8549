"""One job of a pipeline: it reads a cut, and for a stamp by offsets some of the log, and edits rows."""

import json
import time
from random import Random
from typing import Any

from ..model import Change
from ..record import Event, now
from .fleet import Fleet
from .model import LARGEST, Row, Tags, tags_of
from .readers import whole
from .run import lines_of
from .traffic import NAMES, Traffic

BALLAST_BYTES = 10_000


def line_of(key: str, row: Row) -> str:
    if row is None:
        return json.dumps({"key": key, "deleted": True})
    expires = {name: deadline for name, (_, deadline) in row.items() if deadline}
    line = {"key": key, "tags": {name: tag[0] for name, tag in row.items()}}
    return json.dumps(line | {"expires": expires} if expires else line)


def _replayed(row: Row, change: Change) -> Row:
    """What a warehouse makes of a change. It drops no expired tag, but starts an expired counter again."""
    op = change["op"]
    if op in ("put", "set_tags"):
        return ((row or {}) if op == "set_tags" else {}) | tags_of(change["tags"], change.get("expires"), short=False)
    if op == "increment":
        name = change["name"]
        tag = (row or {}).get(name)
        if not tag or 0 < tag[1] <= change["time"]:
            tag = tags_of({name: "0"}, change.get("expires"))[name]
        count = 0 if tag[0] == "text" else int(tag[0])
        return (row or {}) | {name: [str(min(LARGEST, count + change["by"])), tag[1]]}
    if op == "remove_tags":
        return row and {name: tag for name, tag in row.items() if name not in change["names"]}
    return row if op == "unerase" else None


class Job:
    def __init__(self, fleet: Fleet, table: str, dice: Random, name: str, kind: str) -> None:
        self.fleet, self.table, self.dice, self.name, self.kind = fleet, table, dice, name, kind
        self.traffic = Traffic(fleet.run, table, dice)
        self.rows, self.deadlines = fleet.run.options.rows_of(table), fleet.run.options.has_deadlines(table)
        self.stamp: dict[str, Any] = {"position": 0}
        self.base: int | None = None  # The version that it read.
        self.lines: dict[str, str] = {}  # The rows that it read.
        self.copied: dict[str, Row] = {}  # The rows that the log has changed since the cut.
        self.edits: dict[str, Row] = {}
        self.facts: Event = {"kind": kind}

    def make_first_rows(self) -> None:
        keys = [f"u{i}" for i in range(self.rows)] + [f"e{i}" for i in range(300)]
        self.edits = {key: self._fresh() for key in keys}
        self.edits["w0"] = {f"d{i}": [self.traffic.value(wide=True), 0] for i in range(1200)}
        self._rewrite_ballast()

    def _rewrite_ballast(self) -> None:
        for i in range((self.fleet.run.options.tight << 20) // BALLAST_BYTES if self.table == "default" else 0):
            self.edits[f"L{i}"] = {"v": [self.dice.randbytes(50).hex() * (BALLAST_BYTES // 100), 0]}

    def export(self) -> bool:
        run, at = self.fleet.run, self.stamp["position"]
        for _ in range(5):
            origin, t0 = self.fleet.origin(), now()
            code, text, headers = origin.call(f"GET /v1/export?at={at}", self.table, timeout=8)
            if code == 200:
                lines, version = lines_of(text), int(headers["Tidemark-Version"])
                who = {"via": "export", "table": self.table, "node": origin.name, "t0": t0}
                run.add("read", **who, version=version, position=at, **whole(lines))
                self.lines = dict(zip((line["key"] for line in lines), text.decode().splitlines()))
                self.base = self.base if self.kind == "changed" else version
                return True
        run.note("export failed", code, text[:200])
        return False

    def read_sources(self) -> None:
        """Applies each source's changes up to some offset past the cut, if both have any."""
        time.sleep(self.dice.random())
        request = f"GET /v1/log?after={self.stamp['position']}&positions=true"
        code, text, _ = self.fleet.origin().call(request, self.table, timeout=4)
        log = [c for c in lines_of(text) if c["op"] != "sweep"] if code == 200 else []
        seen = {source: [c["offset"] for c in log if c.get("source") == source] for source in ("src-0", "src-1")}
        if not all(seen.values()):
            return
        offsets = self.stamp["offsets"] = {source: self.dice.choice(each) for source, each in seen.items()}
        self.copied = {key: self._row(key) for key in {c["key"] for c in log}}
        for c in log:
            if c.get("source") and c["offset"] <= offsets[c["source"]]:
                self.copied[c["key"]] = _replayed(self.copied[c["key"]], c)
                self.facts["through"] = c["position"]
        for key, row in self.copied.items():
            if row is None:
                self.lines.pop(key, None)
            else:
                self.lines[key] = line_of(key, row)

    def edit(self) -> None:
        dice = self.dice
        share = dice.choice([0.3, 0.5, 1] if self.kind == "whole" else [0, 0.01, 0.05])
        keys = [self.traffic.key() for _ in range(dice.choice([3, 150]))]
        keys += [f"u{i}" for i in dice.sample(range(self.rows), int(self.rows * share))]
        for key in keys + ["w0", f"e{dice.randrange(300)}", f"f{dice.randrange(20)}"]:
            if key not in self.copied:
                self.edits[key] = self._edited(key, self._row(key) or {})
            elif not self.deadlines and key[0] not in "ef" and (row := self.copied[key]) is not None:
                self.edits[key] = self._corrected(row, 0)
        if self.kind == "whole":
            self._rewrite_ballast()

    def _row(self, key: str) -> Row:
        if key not in self.lines:
            return None
        line = json.loads(self.lines[key])
        return tags_of(line["tags"], line.get("expires"), short=False)

    def _corrected(self, row: Tags, soon: int) -> Tags:
        count, deadline = row.get("n0", ["0", 0])
        return row | {"b": [self.name, soon], "n0": [str(int(count) + 1000), deadline]}

    def _edited(self, key: str, row: Tags) -> Row:
        dice, draw = self.dice, self.dice.random()
        soon = int(time.time()) + dice.randint(0, 12) if self.deadlines and dice.random() < 0.5 else 0
        if draw < 0.35 or key == "w0":
            return self._corrected(row, soon)
        if draw < 0.45:
            return {name: [tag[0], soon] for name, tag in row.items()}
        return {} if draw < 0.48 else None if draw < 0.52 else self._fresh()

    def _fresh(self) -> Tags:
        dice = self.dice

        def deadline() -> int:
            life = dice.choice([10**6, dice.randint(-3, 9), dice.randint(0, 90)])
            return int(time.time()) + life if self.deadlines and dice.random() < 0.25 else 0

        size = 3 if self.table == "ids" else 45
        return {name: [dice.randbytes(size).hex(), deadline()] for name in dice.sample(NAMES[:3], 2)}
