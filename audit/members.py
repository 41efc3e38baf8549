"""Changes the origins once in each round, by the steps in docs/operating.md, while that round's faults strike.

Each kind of change is a context manager: it prepares, yields the change to be made, and then tidies up."""

import itertools
import random
import subprocess
import time
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Iterator

from .cluster import Node, sh
from .record import now
from .scenarios import RECOVERY_S
from .stories import Story
from .wire import request


@dataclass(frozen=True)
class Change:
    verb: str
    node: Node
    fault: str | None = None  # What the preparation amounts to. The round's faults then spare the node.


class Members(Story):
    numbers = itertools.count(3)

    def empty(self, node: Node) -> None:
        sh(f"find {node.dir} -mindepth 1 -delete")

    def any_origin(self) -> Node:
        return self.faults.rng.choice([self.leader(), self.faults.rng.choice(self.cluster.origins)])

    @contextmanager
    def add(self) -> Iterator[Change]:
        """Under a new name, or one that was removed. With that, it may later return with a disk from before."""
        node = self.faults.rng.choice(self.cluster.of("spare"))
        if node.process:
            self.cluster.stop([node])
        if self.faults.rng.random() < 0.5:
            node.suffix = f"-{next(self.numbers)}"
            sh(f"rm -rf {node.dir}.old")
        Path(f"{node.dir}.old").mkdir(exist_ok=True)
        self.empty(node)
        self.cluster.start(node)
        node.role = "origin"
        yield Change("add", node)
        if not any(Path(f"{node.dir}.old").iterdir()):
            self.faults.copy_disk(node)

    @contextmanager
    def remove(self) -> Iterator[Change]:
        node = self.any_origin()
        life = node.life
        yield Change("remove", node)
        node.role = "spare"
        if node.life == life:  # Else it may have lost its disk, and be waiting to be added.
            self.wait(lambda: node.runs() and f"{node.name} to exit")
        self.cluster.stop([node])

    @contextmanager
    def remove_dead(self) -> Iterator[Change]:
        """It comes back afterwards, on its own disk or an old copy, and clients try it."""
        node = self.any_origin()
        self.cluster.stop([node])
        node.role = "spare"
        self.make(Change("remove", node))  # Before any fault, as an origin that restarts might wait for it.
        fault = self.faults.rng.choice(["kill", "old_disk"])
        if fault == "old_disk":
            self.empty(node)
            sh(f"cp -a {node.dir}.old/. {node.dir}")
        self.cluster.start(node)
        yield Change("remove", node, fault)
        self.wait(lambda: node.runs() and f"{node.name} to exit")

    @contextmanager
    def move(self) -> Iterator[Change]:
        node, fault = self.any_origin(), self.faults.rng.choice(["kill", "wipe"])
        with self.faults.down(node):
            net = node.host.rpartition(".")[0]
            node.host = f"{net}.{next(self.numbers)}"
            sh(
                f"""ip -n {node.name} addr flush dev eth0; ip -n {node.name} addr add {node.host}/24 dev eth0
                ip -n {node.name} route replace default via {net}.1"""
            )
            if fault == "wipe":
                self.empty(node)
        yield Change("add", node, fault)

    def make(self, change: Change, delay: float = 0) -> None:
        """Runs the command until it succeeds. One run in four is killed on the way."""
        time.sleep(delay)
        node = change.node
        address = f"={node.host}:7400" if change.verb == "add" else ""
        line = f"origins {change.verb} {node.name}{node.suffix}{address}"
        self.record.add("change", verb=change.verb, node=node.name)
        if random.random() < 0.25:
            with subprocess.Popen(self.command(line), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as first:
                time.sleep(random.uniform(0.2, 1))
                first.kill()
        self.wait(lambda: self.run(line).returncode and line, 2 * RECOVERY_S)

    def note_members(self) -> None:
        expected = {node.name + node.suffix: f"{node.host}:7400" for node in self.cluster.origins}
        for node in self.cluster.origins:
            listed = self.pipeline.insist(lambda _: request(node.host, "GET /v1/origins")[1] or None)["origins"]
            voters = {entry["name"]: entry["address"] if entry["voter"] else None for entry in listed}
            self.record.add("members", node=node.name, voters=voters, expected=expected)

    def round(self) -> None:
        rng, size = self.faults.rng, len(self.cluster.origins)
        kinds = [self.add, self.remove, self.remove_dead, self.move]
        (kind,) = rng.choices(kinds, {2: [1, 0, 0, 0], 3: [4, 1, 1, 2], 4: [2, 3, 1, 1], 5: [0, 3, 2, 1]}[size])
        t0 = now()
        with kind() as change:
            struck = [(change.fault, change.node.name)] if change.fault else []
            if self.scenario.faults and size - (change.verb == "remove") < 3:
                struck.append(("two_voters", change.node.name))  # Any fault may then stop writes.
            command = self.spawn(self.make, change, rng.choice([0, 0, 0.5, 2]))
            self.faults.pause(0, 1)
            self.strike(struck, {change.node} if change.fault else set())
            command.join()
        self.record.add("changed", how=kind.__name__, node=change.node.name, t0=t0)
        self.level()
        self.note_members()

    def rounds(self) -> None:
        self.cluster.joining, t0 = True, now()
        super().rounds()
        if not self.scenario.faults:
            self.record.add("no_snapshots", t0=t0)
