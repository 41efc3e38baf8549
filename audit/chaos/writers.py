"""Writers over HTTP: named ones, ones with generated ids, and sources. They abandon and repeat their attempts."""

import itertools
import time
from random import Random
from typing import Any

from ..model import Change
from ..record import now
from ..support import parsed, until
from .fleet import Fleet
from .model import brief_change
from .run import Stage
from .tail import Tail
from .traffic import Traffic, mark

Body = dict[str, Any]


class Sender:
    def __init__(self, fleet: Fleet, table: str, kind: str, name: str) -> None:
        self.fleet, self.run, self.table, self.kind, self.name = fleet, fleet.run, table, kind, name
        self.dice = Random(f"{self.run.options.seed}{table}{name}")
        self.traffic = Traffic(self.run, table, self.dice)
        self.log: str | None = None

    def announce(self, write_id: str, changes: list[Change], **more: Any) -> None:
        fields = {"kind": self.kind, "who": self.name, "changes": [brief_change(c) for c in changes], **more}
        self.run.add("write", table=self.table, id=write_id, **fields)

    def attempt(self, write_id: str, body: Body, **more: Any) -> tuple[int, Body]:
        origin, t0, timeout = self.fleet.origin(), now(), self.dice.choice([0.004, 0.3, 2, 2, 4, 4, 4])
        code, text, _ = origin.call("POST /v1/changes", self.table, body, timeout, self.log)
        answer = parsed(text)
        more |= {k: answer[k] for k in ("first", "last", "error", "next_seq", "offset", "epoch") if k in answer}
        self.run.add("answer", table=self.table, id=write_id, t0=t0, code=code, node=origin.name, **more)
        return code, answer

    def settle(self, write_id: str, body: Body) -> tuple[int, Body]:
        while self.run.stage < Stage.NO_READS:
            code, answer = self.attempt(write_id, body)
            if code in (200, 400, 409, 413):
                return code, answer
            time.sleep(0.05)
        return 0, {}

    def save(self, write_id: str, body: Body) -> int:
        self.announce(write_id, body["changes"], seq=body.get("seq"), through=body.get("through"))
        return self.settle(write_id, body)[0]


class Writer(Sender):
    """A named writer. It also sends late copies of its writes, and writes with wrong numbers."""

    def __init__(self, fleet: Fleet, table: str, kind: str, name: str) -> None:
        super().__init__(fleet, table, kind, name)
        self.seq = 1
        self.done: list[tuple[str, Body]] = []

    def go(self) -> None:
        era = 0
        for i in itertools.count():
            if not self.traffic.pace():
                return
            with self.run.in_one_era():
                if era != self.run.era.value:
                    era, self.done = self.run.era.value, []
                    self.find_place()
                write_id = f"{self.name}-{i}"
                if body := self.body(self.traffic.write(write_id)):
                    self.send(write_id, body)

    def send(self, write_id: str, body: Body) -> None:
        code = self.save(write_id, body)
        self.done = self.done[-49:] + [(write_id, body)]
        if code == 400:  # A late copy must be refused too. Then the number or the offsets are used up.
            time.sleep(self.dice.random() * 0.3)
            self.attempt(write_id, body, late=True)
            write_id += "r"
            code = self.save(write_id, body | {"changes": [body["changes"][0] | mark(write_id)]})
        self.advance(code, body)
        if self.dice.random() < 0.06:
            self.attempt(*self.dice.choice(self.done), late=True)
        if self.dice.random() < 0.02:
            self.misbehave(write_id + "x")

    def find_place(self) -> None:
        """After all origins went back to old disks."""
        self.seq = self.settle("", {"writer": self.name, "seq": self.seq + 5000, "changes": []})[1].get("next_seq", 1)

    def body(self, changes: list[Change]) -> Body | None:
        return {"writer": self.name, "seq": self.seq, "changes": changes}

    def advance(self, code: int, body: Body) -> None:
        self.seq += code == 200

    def misbehave(self, write_id: str) -> None:
        changes, seq = self.traffic.write(write_id, small=True), self.dice.choice([self.seq - 1, self.seq + 50000])
        self.announce(write_id, changes, kind="misnumbered", next_seq=self.seq)
        self.attempt(write_id, {"writer": self.name, "seq": seq, "changes": changes})


class GeneratedWriter(Writer):
    writer: str | None = None

    def find_place(self) -> None:
        self.writer = None

    def body(self, changes: list[Change]) -> Body | None:
        if not self.writer:
            self.writer, self.seq = self.fleet.origin().ask("POST /v1/writers", self.table).get("writer"), 1
        return {"writer": self.writer, "seq": self.seq, "changes": changes} if self.writer else None

    def advance(self, code: int, body: Body) -> None:
        self.seq += 1
        if code != 200:
            self.writer = None

    def misbehave(self, write_id: str) -> None:
        pass


class Source(Writer):
    offset, generation = -1, 0
    end: int | None = None  # How far its input goes, once it exists.

    def go(self) -> None:
        with self.run.in_one_era():
            self.settle("", {"source": self.name, "after": -1, "through": -1, "changes": []})
            self.end = -1
        super().go()

    def find_place(self) -> None:
        def mine() -> list[Body]:
            sources = self.fleet.origin().ask("GET /v1/sources", self.table).get("sources", [])
            return [source for source in sources if source["name"] == self.name]

        found = until(mine, 60)
        assert found
        self.offset, self.generation = found[0]["offset"], found[0]["generation"]

    def body(self, changes: list[Change]) -> Body:
        end = self.offset
        for change in changes:
            end += self.dice.choice([1, 1, 3]) if end == self.offset or self.dice.random() < 0.8 else 0
            change["offset"] = end
        self.end = end
        return {
            "source": self.name,
            "after": self.offset,
            "through": end,
            "generation": self.generation,
            "changes": changes,
        }

    def advance(self, code: int, body: Body) -> None:
        self.offset = body["through"]

    def misbehave(self, write_id: str) -> None:
        """Rewinds, after which a late copy fits the offset again."""
        if self.table == "spend" and (to := self.dice.choice(self.done[-3:])[1]["after"]) < self.offset:
            self.settle("", self.body([]) | {"through": to, "rewind": True})
            self.offset, self.generation = to, self.generation + 1
            for earlier in self.done[-3:]:
                self.attempt(*earlier, late=True)


def prove_feed(fleet: Fleet, table: str, sources: list[Source]) -> None:
    def proof() -> Body:
        return {"feed": "feed", "ends": {source.name: source.end for source in sources}}

    until(lambda: all(source.end is not None for source in sources), 60)
    until(lambda: fleet.origin().call("POST /v1/feeds/proof", table, proof())[0] == 200, 60)
    fleet.run.add("feed", table=table)
    while fleet.run.stage < Stage.NO_READS:
        time.sleep(0.08)
        t0 = now()
        if token := fleet.origin().ask("POST /v1/feeds/token", table, timeout=0.2).get("token"):
            if fleet.origin().ask("POST /v1/feeds/proof", table, proof() | {"token": token}, 0.3).get("proved"):
                fleet.run.add("proof", table=table, t0=t0)


def list_set_aside(fleet: Fleet, table: str) -> None:
    while fleet.run.stage < Stage.OVER:
        time.sleep(0.5)
        if records := fleet.origin().ask("GET /v1/set-aside", table).get("records"):
            fleet.run.add(
                "set_aside", table=table, records=[[r["source"], r["offset"], r.get("last")] for r in records]
            )


def bloat(fleet: Fleet, table: str) -> None:
    """Takes the table past the memory caps with large rows, and shrinks it again."""
    run, sender, numbers = fleet.run, Sender(fleet, table, "named", "bloat"), itertools.count(1)
    dice, mib = sender.dice, run.options.bloat

    def send(changes: list[Change]) -> None:
        seq = next(numbers)
        sender.save(f"bloat-{seq}", {"writer": "bloat", "seq": seq, "changes": [mark(f"bloat-{seq}"), *changes]})

    while not until(lambda: run.stage > Stage.LOAD, dice.uniform(15, 30)):
        size = dice.choice([3000, 20000])
        count = (1 << 20) // size
        run.note("bloat", table, size)
        for first in range(0, mib * count, count):
            values = {f"B{first + j}": dice.randbytes(5).hex() * (size // 10) for j in range(count)}
            send([{"op": "put", "key": key, "tags": {"v": value}} for key, value in values.items()])
            time.sleep(0.1)
        time.sleep(dice.uniform(3, 12))
        send([{"op": "delete", "key": f"B{j}"} for j in range(mib * count)])
        run.note("shrunk", table)
        until(lambda: run.stage > Stage.LOAD, 30)


def create_and_drop(fleet: Fleet, table: str) -> None:
    """Creates a table, writes to it and drops it, again and again."""
    run, sender = fleet.run, Sender(fleet, table, "named", "t")

    def log_id() -> str | None:
        tables = fleet.origin().ask("GET /v1/tables").get("tables", [])
        return next((each["log_id"] for each in tables if each["name"] == table), None)

    for n in itertools.count():
        run.add("era", table=table, first=not n)
        create = fleet.creation(table)
        assert until(lambda: fleet.origin().call(create)[0] == 200, 200)
        log = sender.log = until(log_id, 200)
        assert log
        tail, end = Tail(fleet, table, log), now() + sender.dice.uniform(3, 40)
        for seq in itertools.count(1):
            if now() > end and run.stage == Stage.LOAD or run.stage >= Stage.NO_WRITES:
                break
            time.sleep(sender.dice.random() * 0.2)
            changes = [c for c in sender.traffic.write(f"t{n}-{seq}", small=True) if c["key"][0] != "z"]
            sender.save(f"t{n}-{seq}", {"writer": "t", "seq": seq, "changes": changes})
            tail.read()
        while Stage.NO_WRITES <= run.stage < Stage.OVER:
            tail.read()
            time.sleep(0.2)
        if run.stage == Stage.OVER:
            return
        for _ in range(1000):
            if tail.read() and fleet.order("drop", table, f"DELETE /v1/tables/{table}?log_id={log}&ticket="):
                break
            if fleet.origin().ask(f"GET /v1/dropped-logs/{log}") is True:
                break
            time.sleep(0.1)
        run.add("dropped", table=table)
        run.note("dropped", table)
        time.sleep(sender.dice.choice([0, 0.3, 3]))
