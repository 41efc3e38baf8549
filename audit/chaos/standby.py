"""A standby cluster of one origin. It and its followers are killed now and then, and it must end as the primary does."""

import subprocess
import time
from functools import partial
from random import Random
from typing import Any

from ..support import until
from .fleet import Fleet
from .node import Node
from .run import Stage, lines_of

EXPIRING_SECONDS = 120  # The two exports have times of their own, so tags that end about now are left out.


class Standby:
    def __init__(self, fleet: Fleet) -> None:
        self.fleet, self.run, self.origin = fleet, fleet.run, Node(fleet, "standby", "standby", 38)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        origin, place = self.origin, ["--origin", self.origin.url]
        own = ["--dir", origin.dir, "--listen", origin.address, "--http", origin.http]
        self.commands: dict[str, list[object]] = {
            "standby": ["origin", *own, "--await-restore", "--disk-reserve=16MiB", "--wave-interval=500ms"]
        }
        for table in self.run.lasting:
            self.commands[f"follow.{table}"] = ["follow", *place, "--from", fleet.urls(), "--reload", "--table", table]

    def _start(self, name: str) -> None:
        with (self.run.folder / f"{name}.log").open("ab") as log:
            words = [self.run.tidemark(), *self.commands[name]]
            env = self.run.env | self.run.credentials("origin" if name == "standby" else "admin")
            self.processes[name] = self.run.spawn(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=env)

    def go(self) -> None:
        run, dice = self.run, Random(f"{self.run.options.seed}standby")
        self._start("standby")
        for table in run.lasting[1:]:
            words = ["table", "create", table, "--await-restore", *["--no-builds"] * (table not in run.built)]
            command = [run.tidemark(), *words, "--origin", self.origin.url]
            assert until(lambda: not subprocess.run(command, env=run.env, capture_output=True).returncode, 60)
        for name in list(self.commands)[1:]:
            self._start(name)
        while not until(lambda: run.stage > Stage.LOAD, dice.uniform(5, 30)):
            name = dice.choice(list(self.processes))
            if (code := self.processes[name].poll()) is not None:
                run.add("died", node=name, exit=code)
            self.processes[name].kill()
            self.processes[name].wait()
            run.add("standby_fault", node=name)
            self._start(name)

    def _rows(self, origin: Node, table: str, lasting_past: float) -> dict[str, Any] | None:
        cut = origin.ask("POST /v1/cuts?lifetime_ms=20000", table).get("position")
        code, text, _ = origin.call(f"GET /v1/export?at={cut}", table, timeout=20)
        rows = {}
        for line in lines_of(text) if code == 200 else []:
            ends = line.get("expires", {})
            tags = {n: (v, ends.get(n)) for n, v in line["tags"].items() if ends.get(n, lasting_past) >= lasting_past}
            if tags or not line["tags"]:
                rows[line["key"]] = tags
        return rows if code == 200 else None

    def _differences(self, table: str) -> list[Any]:
        soon = time.time() + EXPIRING_SECONDS
        own, primary = self._rows(self.origin, table, soon), self._rows(self.fleet.origin(), table, soon)
        if own is None or primary is None:
            return ["no export"]
        return [(key, own.get(key), primary.get(key)) for key in own | primary if own.get(key) != primary.get(key)]

    def compare(self) -> None:
        """For when nothing is written any more."""
        for table in self.run.lasting:
            differences = partial(self._differences, table)
            until(lambda: not differences(), 90)
            self.run.add("standby", table=table, differences=str(differences()[:3]))
