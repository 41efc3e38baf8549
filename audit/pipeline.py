"""The pipeline: builds tables from cuts, publishes them with the command, and rolls back."""

import itertools
import json
import random
import subprocess
import threading
import time
from typing import Any, Callable, TypeVar

from . import odd
from .cluster import Cluster, Node
from .model import BUILD, TEXT, Table, Tags, apply, lacks
from .readers import Reader
from .record import Event, now
from .wire import request
from .writers import SOURCES

T = TypeVar("T")
PATIENCE_S = 120


class Pipeline:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.record, self.rng = cluster, cluster.record, random.Random(f"{seed} pipeline")
        self.numbers = itertools.count(1)
        self.turn = threading.Lock()  # Whoever holds it has the pipeline to themselves.
        self.publishing = threading.Event()

    def insist(self, attempt: Callable[[Node], T | None]) -> T:
        deadline = now() + PATIENCE_S
        while (result := attempt(random.choice(self.cluster.origins))) is None:
            if now() > deadline:
                raise TimeoutError(f"the pipeline had no result in {PATIENCE_S} s")
            time.sleep(0.1)
        return result

    def ask(self, line: str, body: object = None, final: tuple[int, ...] = (200,)) -> Event:
        def attempt(origin: Node) -> Event | None:
            t0 = now()
            status, answer = request(origin.host, line, body)
            return answer | {"t0": t0} if status in final else None

        return self.insist(attempt)

    def cut(self) -> Event:
        cut = self.ask(f"POST /v1/cuts?lifetime_ms={PATIENCE_S * 1000}")
        self.record.add("cut", **cut)
        return cut

    def versions(self) -> list[Event]:
        versions: list[Event] = self.ask("GET /v1/versions")["versions"]
        self.record.add("versions", versions=versions)
        return versions

    def row(self) -> Tags:
        if self.cluster.traits.odd_rows:  # The pad keeps the table's size within what `publish` expects.
            return odd.tags(self.rng, self.rng.randrange(4)) | {"pad": self.rng.randbytes(150).hex()}
        return {"pad": self.rng.randbytes(150).hex()}

    def first(self) -> None:
        table = {f"u{number}": self.row() for number in range(self.cluster.rows)} | {TEXT: {"word": "abc"}}
        table |= odd.wide_rows(self.rng) if self.cluster.traits.odd_rows else {}
        self.publish("good", table, {"at": 0, "offsets": None}, ["--wait"])

    def refresh(self, churn: float, flags: list[str], quality: str = "good") -> None:
        """Half of the builds are stamped with offsets, as if each source had reached the warehouse to its own point."""
        rng, start = self.rng, self.cut()["position"]
        table = self.insist(lambda origin: Reader(self.cluster, origin).export(start))
        stamp: dict[str, Any] = {"at": start, "offsets": None}
        exported, altered = dict(table), set(self.cluster.erased)
        touched: set[str] = set()
        end = start
        time.sleep(rng.uniform(0, 1.5))
        if rng.random() < 0.5:
            end = self.cut()["position"]
            log = self.insist(lambda origin: Reader(self.cluster, origin).log(start, end))
            offsets = {name: [change["offset"] for change in log if change.get("source") == name] for name in SOURCES}
            if all(offsets.values()):
                reached = {name: rng.choice(seen) - 1 for name, seen in offsets.items()}
                stamp = {"at": rng.choice([start, end]), "offsets": reached}
            touched = {change["key"] for change in log}
            for change in log:
                if not lacks(stamp, change["position"], change):
                    apply(table, change)
        for number in rng.sample(range(self.cluster.rows), int(self.cluster.rows * churn)):
            table[f"u{number}"] = table.get(f"u{number}", {}) | self.row()
            altered.add(f"u{number}")
            if rng.random() < 0.02:
                del table[f"u{number}"]
        table |= {key: table.get(key, {}) | self.row() for key in self.cluster.erased[:]}
        copied = {key: exported.get(key) for key in touched - altered - {BUILD}}
        stamp["read"] = {"after": start, "through": end, "copied": copied}
        self.publish(quality, table, stamp, flags)
        for cut in self.ask("GET /v1/cuts")["cuts"]:  # Those whose answers were lost would hold the log too.
            self.ask(f"DELETE /v1/cuts/{cut['name']}", final=(200, 404, 409))

    def publish(self, quality: str, table: Table, stamp: dict[str, Any], flags: list[str]) -> None:
        """Runs the command with one id until it has a verdict. One run in five is killed on the way."""
        build = f"{quality}-{next(self.numbers)}"
        table[BUILD] = {"id": build}
        self.record.add("build", id=build, table=table, stamp=stamp)
        rows = [*table.items(), *([(BUILD, table[BUILD])] if quality == "duplicate" else [])]
        with open("/run/build.jsonl", "w") as file, open("/run/offsets.json", "w") as offsets:
            file.writelines(json.dumps({"key": key, "tags": tags}) + "\n" for key, tags in rows)
            json.dump(stamp["offsets"], offsets)
        command = [f"{self.cluster.subscribers[-1].checkout}/bin/tidemark", "publish", file.name, "--json", *flags]
        command += [f"--id={build}", f"--at={stamp['at']}", "--timeout=30s"]
        command += [f"--at-offsets={offsets.name}"] if stamp["offsets"] else []

        def attempt(_: Node) -> bool | None:
            t0, limit = now(), self.rng.uniform(0.3, 1.5) if self.rng.random() < 0.2 else PATIENCE_S
            self.publishing.set()
            try:
                result = subprocess.run([*command, f"--origin={self.cluster.urls}"], capture_output=True, timeout=limit)
                code, answer, said = result.returncode, json.loads(result.stdout), result.stderr.decode()[-2000:]
            except subprocess.TimeoutExpired:
                code, answer, said = -9, {}, ""
            self.publishing.clear()
            self.record.add("publish", id=build, t0=t0, code=code, flags=flags, answer=answer, said=said)
            if answer.get("error") == "base_replaced":  # Its cut was taken while another version was going out.
                command.append("--force=older")
            if answer.get("error") == "another_history":  # All origins were down together, and kept their disks.
                command.append("--force=cut")
            return True if code == 0 or (code == 1 and (quality == "duplicate" or self.has(build))) else None

        self.insist(attempt)

    def has(self, build: str) -> bool:
        return any(version["id"] == build for version in self.versions())

    def rollback(self) -> None:
        kept = [v for v in self.versions() if v["snapshot_bytes"] and v["state"] in ("live", "retired", "withdrawn")]
        if kept:
            target, one_wave = self.rng.choice(kept)["version"], self.rng.choice(["true", "false"])
            line = f"POST /v1/rollback?to={target}&one_wave={one_wave}&id={next(self.numbers)}"
            self.record.add("rollback", to=target, answers=[self.order(line, (200, 400, 404, 409)) for _ in "12"])

    def order(self, line: str, final: tuple[int, ...]) -> Event:
        """Asks under the ticket that the origins offer, which outlasts every retry. Earlier releases have none."""
        if self.cluster.origins[0].checkout != self.cluster.tested:
            return self.ask(line, final=final)
        ticket = self.ask(f"{line}&lifetime_ms={PATIENCE_S * 1000}", final=(428,))["ticket"]
        return self.ask(f"{line}&ticket={ticket}", final=final)

    def gentle_step(self) -> None:
        """A small delta that everyone takes before the next, so that nobody has cause to load a snapshot."""
        self.refresh(0.02, ["--wait"])

    def step(self, qualities: tuple[str, ...] = ("good",) * 8 + ("duplicate",)) -> None:
        if self.rng.random() < 0.25:
            self.rollback()
            return
        flags = self.rng.choice(["--wait", "--wait", "--wait --one-wave", "--one-wave", ""]).split()
        self.refresh(self.rng.choice([0, 0.02, 0.1, 0.5, 1]), flags, self.rng.choice(qualities))

    def step_with_vetoes(self) -> None:
        self.step(("good", "good", "vetoed"))
