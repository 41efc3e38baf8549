"""Uneven traffic: each table is silent, trickles or floods, over HTTP and from a Java `Writer` that awaits nothing."""

import itertools
import json
import random
import subprocess
import threading
import time

from ..record import Event, now
from .fleet import Fleet
from .writers import Writer

PHASE_S = 1.3
UNANSWERED = 300


class Bursts(Writer):
    """All writers of a table draw the same phases."""

    flood_gap_s = 0.02

    def gap(self) -> float:
        start = now()
        for phase in itertools.count(int(start / PHASE_S)):
            if gap := random.Random(f"{self.seed} {self.table} {phase}").choice([0, 0, 0.5, 0.5, self.flood_gap_s]):
                break
        return max(0, phase * PHASE_S - start) + self.rng.uniform(0, gap)

    def size(self) -> int:
        return 2000 if self.rng.random() < 0.0003 else self.rng.randrange(4)


class Sender:
    """The process that has a Java `Writer` for each table."""

    def __init__(self, fleet: Fleet) -> None:
        command = [*fleet.java, "-Xmx128m", "Sender", fleet.urls, "/run/pki/admin"]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        self.fleet, self.lock = fleet, threading.Lock()
        self.unanswered: dict[str, Event] = {}

    def send(self, write: Event) -> None:
        with self.lock:
            self.unanswered[write["id"]] = write
            print(json.dumps(write), file=self.process.stdin)

    def keep_answers(self) -> None:
        for answer in map(json.loads, self.process.stdout or []):
            self.fleet.record.add("write", **self.unanswered[answer["id"]], answer=answer)
            del self.unanswered[answer["id"]]
        raise RuntimeError(f"the Java writer ended with {self.process.wait()}")


class JavaBursts(Bursts):
    flood_gap_s = 0.004

    def pipeline(self, sender: Sender, done: threading.Event) -> None:
        for seq in itertools.count(1):
            if done.wait(self.gap()):
                break
            if len(sender.unanswered) < UNANSWERED:
                write_id = f"{self.log} {self.name} {seq}"
                changes = self.changes_of(write_id)
                sender.send({"id": write_id, "log": self.log, "table": self.table, "t0": now(), "changes": changes})
        while sender.unanswered:
            time.sleep(0.1)
