"""A table's pipeline: it runs jobs, publishes them, kills its own command, and rolls back."""

import itertools
import json
import shutil
import signal
import subprocess
import time
from random import Random

from ..record import now
from ..support import parsed, until
from .fleet import Fleet
from .job import Job, line_of
from .model import brief
from .run import Stage
from .tail import Tail

VETO_ROWS = 400  # Enough for every slice to hold one.


class Pipeline:
    def __init__(self, fleet: Fleet, table: str, number: int) -> None:
        self.fleet, self.run, self.options, self.table, self.number = fleet, fleet.run, fleet.run.options, table, number
        self.dice = Random(f"{self.options.seed}p{table}{number}")
        self.versions = Tail(fleet, table).versions
        self.rolled_back = False

    def go(self) -> None:
        run, dice, table = self.run, self.dice, self.table
        for i in range(0 if self.number else 3):
            job = Job(self.fleet, table, dice, f"{table}.first{i}", "first")
            job.make_first_rows()
            if self._publish(job, [], sound=True):
                break
        for i in itertools.count():
            time.sleep(dice.random() * self.options.pipe_gap)
            with run.in_one_era():
                if dice.random() < 0.7 or run.stage > Stage.LOAD:
                    self._resume()
                if run.stage <= Stage.LOAD:
                    self._step(i)
                elif self.number or run.stage > Stage.LAST_BUILDS or self._build(f"{table}.last{i}", "small", True):
                    break
        with run.pipelines_done.get_lock():
            run.pipelines_done.value += 1
        while run.stage < Stage.NO_READS:
            self._resume()
            time.sleep(1)

    def _step(self, i: int) -> None:
        kinds, name = self.options.builds.split(","), f"{self.table}.{self.number}.{i}"
        if self.dice.random() < 0.7:
            self._await_live(6)
        # A run has few jobs, so chance alone may draw no rollback.
        owed = "rollback" in kinds and not self.rolled_back and self.run.age() > self.options.seconds / 2 and i % 3
        if self.versions():
            kind = "rollback" if owed else self.dice.choice(kinds)
            self._roll_back(name) if kind == "rollback" else self._build(name, kind)

    def _await_live(self, seconds: float) -> None:
        until(lambda: (versions := self.versions()) and versions[-1]["state"] == "live", seconds)

    def _resume(self) -> None:
        self.fleet.order("resume", self.table, "POST /v1/rollout/resume?ticket=")

    def _roll_back(self, name: str) -> None:
        run, dice, table = self.run, self.dice, self.table
        recent, wave = [each["version"] for each in self.versions()[-4:]], dice.choice(["", "&one_wave=true"])
        to = dice.choice(recent) if recent and dice.random() < 0.6 else None
        with self.fleet.ticket(table, 10, 45000) as ticket:  # It is also the rollback's id, so repeats are safe.
            if not ticket:
                return run.note("rollback", table, "got no ticket")
            for _ in range(60):
                request, t0 = f"POST /v1/rollback?ticket={ticket}{wave}" + (f"&to={to}" if to else ""), now()
                code, text, _ = self.fleet.origin().call(request, table, timeout=3)
                run.add("rollback", table=table, id=name, to=to, t0=t0, code=code, out=parsed(text))
                to = to or parsed(text).get("rollback_of")
                self.rolled_back |= code == 200
                if code in (200, 400, 404, 409, 410, 428) and dice.random() < 0.7:
                    break
                time.sleep(0.1)
        run.note("rollback", table, to, code, text[:150])

    def _build(self, name: str, kind: str, sound: bool = False) -> bool:
        """A sound build is not vetoed, held or killed."""
        fleet, dice, table, t0 = self.fleet, self.dice, self.table, now()
        code, text, _ = fleet.origin().call("POST /v1/cuts?lifetime_ms=180000", table, timeout=4)
        if code != 200:
            return False
        cut, job = parsed(text), Job(fleet, table, dice, name, kind)
        try:
            self.run.add("cut", table=table, t0=t0, position=cut["position"])
            job.stamp = {k: cut[k] for k in ("position", "log_id", "chain", "point")} | {"cut": cut["name"]}
            job.base = cut["version"]
            if dice.random() < 0.5:
                fleet.origin().call(f"POST /v1/cuts/{cut['name']}/prepare", table)
            time.sleep(dice.choice([0, 0, 0.5, 2.5]) * self.options.pipe_gap / 2)
            if (kind != "changed" or dice.random() < 0.5) and not job.export():
                return False
            if kind == "offsets":
                job.read_sources()
            job.edit()
            if self.options.between and kind in ("small", "whole") and not sound:
                for i in range(dice.choice([0, 1, 1, 2, 3])):  # Hourly builds go out while the nightly job runs.
                    if self.run.stage == Stage.LOAD:
                        self._await_live(10)
                        self._build(f"{name}.h{i}", "changed")
            hold = not sound and dice.random() < self.options.hold
            flags = ["--hold"] if hold else ["--one-wave"] if sound or dice.random() < 0.5 else []
            published = self._publish(job, flags + ["--changed-only"] * (kind == "changed"), sound)
            time.sleep(dice.random() * 4 * hold)
            return published
        finally:
            until(lambda: fleet.origin().call(f"DELETE /v1/cuts/{cut['name']}", table)[0] in (200, 404), 5)

    def _publish(self, job: Job, flags: list[str], sound: bool) -> bool:
        run, dice, edits, folder = self.run, self.dice, job.edits, self.run.folder / job.name
        veto, changed_only = not sound and dice.random() < self.options.veto, "--changed-only" in flags
        edits["build"] = {"id": [job.name, 0]}
        edits |= {f"veto{i}": {} if veto else None for i in range(VETO_ROWS if self.options.veto else 0)}
        lines = [] if changed_only else [line for key, line in job.lines.items() if key not in edits]
        lines += [line_of(key, row) for key, row in edits.items() if row is not None or changed_only]
        folder.mkdir()
        for i in range(uploaders := self.options.uploaders):
            (folder / f"rows{i}.jsonl").write_text("".join(line + "\n" for line in lines[i::uploaders]))
        stamp = job.stamp | ({"expired_by": 0} if self.options.expired_by else {})
        (folder / "_stamp.json").write_text(json.dumps(stamp | ({"rows": len(lines)} if uploaders > 1 else {})))
        rows = {key: row and {name: [brief(v), d] for name, (v, d) in row.items()} for key, row in edits.items()}
        facts = job.facts | {"base": job.base, "at": job.stamp["position"], "offsets": job.stamp.get("offsets")}
        run.add("build", table=self.table, id=job.name, **facts, rows=rows, flags=flags, veto=veto)
        kill = not sound and dice.random() < 0.15
        code = self._attempt(job, flags, dice.uniform(0.4, 2) if kill else 40)
        if kill and dice.random() < 0.7 or dice.random() < 0.1:
            code = self._attempt(job, flags, 40)
        shutil.rmtree(folder)
        return code == 0

    def _attempt(self, job: Job, flags: list[str], seconds: float) -> int:
        run, table, t0, stop = self.run, self.table, now(), None
        former = any(origin.former.value for origin in self.fleet.origins()) and self.dice.random() < 0.5
        force = "size" if self.options.rivals == 1 else "size,seam,cut,older,reused,window"
        words = [run.tidemark(former), "publish", "--table", table, "--json", "--id", job.name]
        words += ["--origin", self.fleet.urls(), f"--force={force}", *flags]
        folder, count = run.folder / job.name, self.options.uploaders
        parts = [[folder / f"rows{i}.jsonl", "--stamp", folder, "--part", f"{i + 1}/{count}"] for i in range(count)]
        command, *others = [
            run.spawn([*words, *own], stdout=subprocess.PIPE, stderr=subprocess.PIPE, start_new_session=True)
            for own in (parts if count > 1 else [[folder]])
        ]
        try:
            out = command.communicate(timeout=seconds)[0]
        except subprocess.TimeoutExpired:
            stop = self.dice.choice([signal.SIGKILL, signal.SIGTERM])
            for each in command, *others:
                each.send_signal(stop)
            out = command.communicate()[0]
        for other in others:
            until(lambda: other.poll() is not None, 5)
            other.terminate()
            other.communicate()
        code = command.returncode
        run.add("published", table=table, id=job.name, t0=t0, exit=code, signal=stop, out=parsed(out), flags=flags)
        run.note("publish", job.name, job.kind, *flags, code, parsed(out).get("version") or out[:300])
        if code and (versions := until(self.versions, 20)):
            listed = any(each["id"] == job.name for each in versions)
            run.add("after_publish", table=table, id=job.name, listed=listed, signal=stop)
        return code


def export_placed(fleet: Fleet, table: str) -> None:
    """No job reads a table that takes no builds, but a backup does."""
    while not until(lambda: fleet.run.stage >= Stage.NO_WRITES, 10):
        with fleet.run.in_one_era():
            if cut := fleet.origin().ask("POST /v1/cuts?lifetime_ms=20000", table).get("position"):
                job = Job(fleet, table, Random(), "", "export")
                job.stamp["position"] = cut
                job.export()
