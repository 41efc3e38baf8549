"""What changes a table: its writers, and its pipeline. A table's `log` is its name, and how often that was dropped."""

import itertools
import json
import random
import threading
import time
from pathlib import Path
from typing import Any

from ..model import BUILD, MARK, Change, lacks
from ..pipeline import PATIENCE_S
from ..record import Event, now
from ..writers import SOURCES
from .fleet import ROWS, Fleet, call
from .model import Row, changed, line_of, row_of

HOT = 24
NAMES = ["t0", "t1", "t2", "n0", "n1"]


def draw_key(rng: random.Random, table: str) -> str:
    """Some rows change many times a second, some about as often as their tags expire, and most hardly ever."""
    return f"u{rng.randrange(min(ROWS[table], rng.choice([HOT, 600, 600, ROWS[table]])))}"


class Client:
    def __init__(self, fleet: Fleet, log: str, name: str, seed: int) -> None:
        self.fleet, self.log, self.name, self.table = fleet, log, name, log.split("#")[0]
        self.seed, self.rng = seed, random.Random(f"{seed} {log} {name}")

    def note(self, kind: str, **fields: Any) -> None:
        self.fleet.record.add(kind, **fields | {"log": self.log, "table": self.table})

    def ask(self, line: str, body: object = None, final: tuple[int, ...] = (200,), timeout: float = 3) -> list[Event]:
        deadline = now() + PATIENCE_S
        line += "" if "/v1/tables" in line else f"{'&' if '?' in line else '?'}table={self.table}"
        while (answer := call(random.choice(self.fleet.origins), line, body, timeout))[0] not in final:
            if now() > deadline:
                raise TimeoutError(f"{line} gave {answer}")
            time.sleep(0.1)
        return answer[1]

    def order(self, line: str, final: tuple[int, ...]) -> list[Event]:
        """Asks under the ticket that the origins offer, which outlasts every retry."""
        line += f"{'&' if '?' in line else '?'}lifetime_ms={PATIENCE_S * 1000}"
        return self.ask(f"{line}&ticket={self.ask(line, final=(428,))[0]['ticket']}", final=final)

    def head(self) -> Event:
        return self.ask("POST /v1/read", {"keys": [MARK]})[0]

    def changes(self, after: int, through: int) -> list[Change]:
        return self.ask(f"GET /v1/log?after={after}&through={through}&positions=true")

    def tail(self, done: threading.Event) -> None:
        """Only the log has each write's time, and the positions of sweeps."""
        after, last = 0, False
        while not last:
            last, through = done.wait(0.5), self.head()["position"]
            self.note("log", changes=self.changes(after, through))
            after = through

    def versions(self) -> list[Event]:
        versions: list[Event] = self.ask("GET /v1/versions")[0]["versions"]
        self.note("versions", versions=versions)
        return versions


class Writer(Client):
    def change(self) -> Change:
        rng, soon = self.rng, int(time.time()) + self.rng.randint(-2, 12)
        sizes = [0, 3, 3, 3, 60] if self.table == "ids" else [0, 3, 60]  # So small rows grow, and shrink again.
        tags = {name: rng.randbytes(rng.choice(sizes)).hex() for name in rng.sample(NAMES[:3], rng.randint(1, 2))}
        lives: list[Change] = [{}, {"ttl": f"{rng.randint(1, 9)}s"}, {"expires": soon}, {"expires": {min(tags): soon}}]
        kinds: list[Change] = [
            {"op": "set_tags", "tags": tags} | rng.choice(lives),
            {"op": "increment", "name": rng.choice(NAMES[3:]), "by": rng.randint(-3, 9)} | rng.choice(lives[:3]),
            {"op": "remove_tags", "names": sorted(rng.sample(NAMES, rng.randint(1, 4)))},
            {"op": "put", "tags": tags} | rng.choice(lives),
            {"op": "delete"},
            {"op": "erase"},
        ]
        return rng.choices(kinds, [35, 30, 25, 6, 3, 0.05])[0] | {"key": draw_key(rng, self.table)}

    def gap(self) -> float:
        return self.rng.uniform(0, 0.15)

    def size(self) -> int:
        return 1000 if self.rng.random() < 0.003 else self.rng.randrange(25)

    def changes_of(self, write_id: str) -> list[Change]:
        changes = [{"op": "put", "key": MARK, "tags": {"id": write_id}}, self.change()]
        return changes + [self.change() for _ in range(self.size())]

    def send(self, body: Event) -> Event:
        """Sends to any origin until the outcome is known. One attempt in sixteen is abandoned almost at once."""
        while True:
            timeout, origin = 0.003 if random.random() < 1 / 16 else 2, random.choice(self.fleet.origins)
            status, (answer,) = call(origin, f"POST /v1/changes?table={self.table}", body, timeout)
            if 0 < status < 500 and status != 429:
                return {**answer, "status": status, "origin": origin.name}
            time.sleep(0.02)

    def write(self, done: threading.Event) -> None:
        after = 0
        if self.name not in SOURCES:  # So a late copy of a first write saves nothing in the next table of this name.
            self.note("opened", **self.send({"writer": f"{self.name}.{self.log}", "seq": 1, "changes": []}))
        for seq in itertools.count(2):
            if done.wait(self.gap()):
                return
            write_id, t0 = f"{self.log} {self.name} {seq}", now()
            changes = self.changes_of(write_id)
            body: Event = {"writer": f"{self.name}.{self.log}", "seq": seq}
            if self.name in SOURCES:
                changes = [change | {"offset": offset} for offset, change in enumerate(changes, after + 1)]
                body = {"source": self.name, "after": after, "through": after + len(changes)}
                after += len(changes)
            self.note("write", id=write_id, t0=t0, changes=changes, answer=self.send(body | {"changes": changes}))


class Pipeline(Client):
    numbers = itertools.count(1)
    vetoed_share = 0.0

    def row(self) -> Row:
        rng, soon = self.rng, int(time.time())
        lives = [None, soon + 10**6, soon + rng.randint(-3, 8), soon + rng.randint(0, 60)]
        size = 3 if self.table == "ids" else 80
        return {name: [rng.randbytes(size).hex(), rng.choice(lives)] for name in rng.sample(NAMES[:3], 2)}

    def first(self) -> None:
        rows = {f"u{number}": self.row() for number in range(ROWS[self.table])}
        self.publish(None, 0, rows, {}, ["--at=0"])

    def export(self, position: int) -> tuple[int, dict[str, Row]]:
        head, *lines = self.ask(f"GET /v1/export?at={position}", timeout=20)
        rows: dict[str, Row] = {line["key"]: row_of(line) for line in lines}
        self.note("export", version=head["version"], position=position, rows=rows, lines=len(lines))
        return head["version"], rows

    def edits(self, count: int, old: dict[str, Row]) -> dict[str, Row]:
        """Rows that are new, empty, deleted, or as before with other tags or other deadlines."""
        rng, edits = self.rng, {}
        keys = [draw_key(rng, self.table) for _ in range(150)]
        for key in keys + [f"u{number}" for number in rng.sample(range(ROWS[self.table]), count)]:
            row, deadline = old.get(key) or {}, rng.choice([None, int(time.time()) + rng.randint(0, 9)])
            kinds: list[Row] = [self.row(), {}, None, row | {"t0": ["edited", deadline]}]
            edits[key] = rng.choice([*kinds, {name: [tag[0], deadline] for name, tag in row.items()}])
        return edits

    def step(self, chained: bool) -> None:
        """If `chained`, each version is one more delta on the last."""
        rng = self.rng
        kind = rng.choices(["changed-only", "whole", "offsets", "rollback"], [1, 0, 0, 0] if chained else [8, 2, 3, 4])[
            0
        ]
        if kind == "rollback":
            self.rollback()
            return
        (cut,) = self.ask("POST /v1/cuts")
        at, base = cut["position"], cut["version"]
        flags = rng.choice(["--wait", "--wait --one-wave", "--one-wave", "--one-wave", ""]).split()
        flags = ["--one-wave", "--wait"] if chained else flags
        time.sleep(0 if chained else rng.choice([0.3, 0.3, 1, 3]))
        if kind == "changed-only":
            keys = [f"u{number}" for number in range(600)]
            (read,) = self.ask("POST /v1/read", {"keys": keys, "expires": True})
            self.publish(base, at, self.edits(20, rows_of(keys, read)), {}, [f"--at={at}", "--changed-only", *flags])
        else:
            base, rows = self.export(at)
            edits = self.edits(int(ROWS[self.table] * rng.choice([0.01, 0.1, 0.5])), rows)
            stamp = [f"--at={at}"]
            if kind == "offsets":
                at = self.copy_unevenly(at, rows, edits, stamp)
            self.publish(base, at, edits, rows, stamp + flags)
        for cut in self.ask("GET /v1/cuts")[0]["cuts"]:
            self.ask(f"DELETE /v1/cuts/{cut['name']}", final=(200, 404, 409))

    def end_soundly(self) -> None:
        """A host that vetoed the live version waits for another."""
        (cut,) = self.ask("POST /v1/cuts")
        base, rows = self.export(cut["position"])
        self.publish(base, cut["position"], {}, rows, [f"--at={cut['position']}", "--wait"], sound=True)

    def copy_unevenly(self, at: int, rows: dict[str, Row], edits: dict[str, Row], flags: list[str]) -> int:
        """Takes each source to a point of its own. The rows that they touch are only copied, so must not change."""
        end: int = self.head()["position"]
        log = [change for change in self.changes(at, end) if change["op"] != "sweep"]
        seen = {name: [change["offset"] for change in log if change.get("source") == name] for name in SOURCES}
        if not all(seen.values()):
            return at
        offsets = {name: self.rng.choice(seen[name]) - 1 for name in SOURCES}
        for change in log:
            key = change["key"]
            edits.pop(key, None)
            if not lacks({"at": at, "offsets": offsets}, change["position"], change):
                rows[key] = changed(rows.get(key), change)
        Path(f"/run/{self.table}.offsets").write_text(json.dumps(offsets))
        flags.append(f"--at-offsets=/run/{self.table}.offsets")
        return end

    def publish(
        self,
        base: int | None,
        at: int,
        edits: dict[str, Row],
        rest: dict[str, Row],
        flags: list[str],
        sound: bool = False,
    ) -> None:
        """The version must be `base` at position `at`, with the edits. One run in eight is killed on the way."""
        build, path, deadline = f"build-{next(self.numbers)}", Path(f"/run/{self.table}.jsonl"), now() + PATIENCE_S
        edits[BUILD] = {"id": [build, None]}
        if self.vetoed_share:  # Every slice has some of these rows.
            vetoed = not sound and self.rng.random() < self.vetoed_share
            edits |= {f"veto{number}": {} if vetoed else None for number in range(64)}
        earliest = min(
            (tag[1] for row in (rest | edits).values() if row for tag in row.values() if tag[1]), default=None
        )
        self.note("build", id=build, base=base, at=at, rows=edits, flags=flags, earliest_deadline=earliest)
        lines = [line_of(*item) for item in (rest | edits).items() if item[1] is not None or "--changed-only" in flags]
        path.write_text("".join(json.dumps(line) + "\n" for line in lines))
        words = ["publish", str(path), f"--table={self.table}", f"--id={build}", "--timeout=30s"]
        words.append("--force=size,seam,window,cut,older,reused")
        while now() < deadline:
            t0, limit = now(), self.rng.uniform(0.5, 3) if self.rng.random() < 1 / 8 else PATIENCE_S
            code, answer = self.fleet.run(words + flags, limit)
            self.note("publish", id=build, t0=t0, code=code, answer=answer)
            if any(version["id"] == build for version in self.versions()) or answer.get("error") == "base_replaced":
                return
        raise TimeoutError(f"{build} of {self.table} had no verdict: {answer}")

    def rollback(self) -> None:
        kept = [v for v in self.versions() if v["snapshot_bytes"] and v["state"] in ("live", "retired", "withdrawn")]
        if kept:
            target, one_wave = self.rng.choice(kept)["version"], self.rng.choice(["true", "false"])
            line = f"POST /v1/rollback?to={target}&one_wave={one_wave}&id={next(self.numbers)}"
            self.note("rollback", to=target, answer=self.order(line, (200, 400, 404, 409))[0])


def rows_of(keys: list[str], answer: Event) -> dict[str, Row]:
    found = zip(keys, answer["rows"], answer["expires"], strict=True)
    return {key: None if tags is None else row_of({"tags": tags, "expires": expires}) for key, tags, expires in found}
