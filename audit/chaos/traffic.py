"""The changes that writers send: all seven operations, mostly to a few hot rows."""

import time
from random import Random
from typing import Any

from ..model import Change
from .model import LARGEST
from .run import Run, Stage

NAMES = ["t0", "t1", "t2", "n0", "n1", "b"]


class Traffic:
    """Keys begin with `u` for users, `w` for wide rows, `e` and `f` for those that get erased, and `z` for those whose
    increments may not fit. Each write first puts its id in the row `last`, so that the log shows where it starts."""

    def __init__(self, run: Run, table: str, dice: Random) -> None:
        self.run, self.table, self.dice = run, table, dice

    def key(self) -> str:
        draw, rows = self.dice.random(), self.run.options.rows_of(self.table)
        kinds = ((0.2, "u", 12), (0.62, "u", 400), (0.9, "u", rows), (0.98, "e", 300), (1, "f", 20))
        return next(f"{letter}{self.dice.randrange(count)}" for below, letter, count in kinds if draw < below)

    def keys_to_read(self) -> list[str]:
        return list({"build", "total", "last", *(self.key() for _ in range(9)), f"z{self.dice.randrange(3)}"})

    def value(self, wide: bool = False) -> str:
        dice = self.dice
        length = dice.randrange(8 if self.table == "ids" and not wide and dice.random() < 0.7 else 90)
        odd = ["", "007", "-0", "1.50", "0.001", str(-LARGEST - 1), str(dice.getrandbits(66))]
        return dice.choice([*odd, str(dice.getrandbits(20)), dice.randbytes(3).hex(), dice.randbytes(length).hex()])

    def _life(self) -> dict[str, Any]:
        if not self.run.options.has_deadlines(self.table):
            return {}
        ttl, deadline = self.dice.choice([1, 2, 5, 9, 30, 100000]), int(time.time()) + self.dice.randint(-2, 14)
        lives: list[dict[str, Any]] = [{}, {}, {"ttl": f"{ttl}s"}, {"expires": deadline}]
        return self.dice.choice(lives)

    def _wide_change(self) -> Change:
        """Wide rows grow past a page, and shrink again."""
        dice, draw = self.dice, self.dice.random()
        key, names = f"w{dice.randrange(3)}", [f"d{i}" for i in dice.sample(range(1500), dice.choice([1, 3, 30, 400]))]
        if draw >= 0.62:
            return {"key": key, "op": "remove_tags", "names": sorted(names)}
        tags = {name: self.value(wide=True) for name in names}
        return {"key": key, "op": "set_tags" if draw < 0.6 else "put", "tags": tags, **self._life()}

    def _operation(self, key: str) -> Change:
        dice, draw = self.dice, self.dice.random()
        if draw < {"e": 0.01, "f": 0.04}.get(key[0], 0):
            return {"op": "erase"}
        if key[0] == "f" and draw < 0.09:
            return {"op": "unerase"}
        if draw < 0.4:
            return {"op": "increment", "name": dice.choice(["n0", "n1"]), "by": dice.randint(-5, 9), **self._life()}
        if draw < 0.72:
            tags = {name: self.value() for name in dice.sample(NAMES[:3], dice.randint(1, 2))}
            return {"op": "set_tags", "tags": tags, **self._life()}
        if draw < 0.91:
            return {"op": "remove_tags", "names": sorted(dice.sample(NAMES, dice.randint(1, 5)))}
        if draw < 0.965:
            return {
                "op": "put",
                "tags": {dice.choice(["t0", f"x{dice.randrange(30000)}"]): self.value()},
                **self._life(),
            }
        return {"op": "put", "tags": {}} if draw < 0.97 else {"op": "delete"}

    def write(self, write_id: str, small: bool = False) -> list[Change]:
        dice = self.dice
        changes = [mark(write_id), {"op": "increment", "key": "total", "name": "n", "by": 1}]
        huge = dice.random() < self.run.options.huge and not small
        for _ in range(dice.choice([1500, 1500, 12000] if huge else [0, 1, 3, 8, 20])):
            key = self.key()
            changes.append(self._wide_change() if dice.random() < 0.002 else self._operation(key) | {"key": key})
        draw, key = dice.random(), f"z{dice.randrange(3)}"
        if draw < 0.03:
            tags = {"z": dice.choice(["text", "1", "2", str(LARGEST - 1)])}
            changes.append({"op": "set_tags", "key": key, "tags": tags, **self._life()})
        elif draw < 0.09:
            changes.append({"op": "increment", "key": key, "name": "z", "by": 1})
        return changes

    def pace(self) -> bool:
        """Waits for the next write, or returns false at the end. A table is silent, trickles or floods by turns.
        A silence can outlast the 10 s after which it counts as idle."""
        run, options = self.run, self.run.options
        while run.stage < Stage.NO_WRITES:
            turn = int(run.age() / (13 if self.table in ("spend", "ids") else 5))
            gaps = [0, 1.5, 0.4, 0.4, 0.15, 0.04 * options.lazy] + [0] * options.quiet
            gap = Random(f"{options.seed}{self.table}{turn}").choice(gaps)
            time.sleep(self.dice.random() * max(gap or 0.3, 0 if run.up.value else 2))
            if gap:
                return True
        return False


def mark(write_id: str) -> Change:
    return {"op": "put", "key": "last", "tags": {"id": write_id}}
