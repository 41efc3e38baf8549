"""Records a table's log and its list of versions, from any origin. Pieces overlap, so that origins are compared."""

import random
import time

from ..record import Event, now
from .fleet import Fleet
from .model import brief_change
from .run import Stage, lines_of

LISTED = ("version", "state", "id", "rollback_of", "commit", "note")


class Tail:
    def __init__(self, fleet: Fleet, table: str, log: str | None = None) -> None:
        self.fleet, self.run, self.table, self.log = fleet, fleet.run, table, log
        self.position = 0
        self.listed: dict[int, list[Event]] = {}  # By era.

    def read(self) -> bool:
        origin, after, t0 = self.fleet.origin(), max(0, self.position - random.choice([0, 0, 9])), now()
        code, text, _ = origin.call(f"GET /v1/log?after={after}&positions=true", self.table, timeout=1, log=self.log)
        if code == 200:
            lines = [brief_change(change) for change in lines_of(text)]
            self.run.add("log", table=self.table, node=origin.name, t0=t0, after=after, lines=lines)
            self.position = max(self.position, after + len(lines))
        return code == 200

    def versions(self) -> list[Event]:
        origin, t0 = self.fleet.origin(), now()
        answer = origin.ask("GET /v1/versions", self.table, timeout=0.5)
        if versions := [{k: each[k] for k in LISTED} for each in answer.get("versions", [])]:
            era, newest = self.run.era.value, versions[-1]["version"]
            if new := [each for each in versions if each not in self.listed.get(era, [])]:
                self.run.add("versions", table=self.table, node=origin.name, t0=t0, versions=new, newest=newest)
            self.listed[era] = versions
        return versions

    def follow(self) -> None:
        era = 0
        while self.run.stage < Stage.OVER:
            time.sleep(0.15)
            if self.run.held.value == 2:
                continue
            if era != self.run.era.value:
                self.position, era = 0, self.run.era.value
            self.read()
            self.versions()
