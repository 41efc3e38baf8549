"""Runs that follow a script in place of drawn faults, or after them. `check_stories.py` judges their records."""

import itertools
import json
import signal
import subprocess
import time
from pathlib import Path

from . import backups
from .check_time import ALONE_S, FRESH_S
from .cluster import Node, sh
from .model import Table
from .readers import Reader, summary
from .record import now
from .scenarios import RECOVERY_S, Run
from .wire import request, request_lines
from .writers import NAMED

SICK_S = 10
WELL_S = 12  # An heir must have been well for 10 s.


class Story(Run):
    def command(self, line: str) -> list[str]:
        return [f"{self.cluster.tested}/bin/tidemark", *line.split(), "--origin", self.cluster.urls]

    def run(self, line: str) -> "subprocess.CompletedProcess[str]":
        result = subprocess.run(self.command(line), capture_output=True, text=True, timeout=2 * RECOVERY_S)
        self.record.add("command", line=line, code=result.returncode, said=(result.stdout + result.stderr)[-600:])
        return result

    def leader(self) -> Node:
        return self.pipeline.insist(lambda _: self.cluster.leader())


class Sick(Story):
    """Whoever leads gets each sickness in turn."""

    def rounds(self) -> None:
        for kind in ["hang", "slow", "stall", "full", "lose_packets", "choke"]:
            time.sleep(WELL_S)
            node, t0 = self.leader(), now()
            self.record.add("fault", fault=kind, node=node.name, publishing=self.pipeline.publishing.is_set())
            fault = getattr(self.faults, kind)(node)
            next(fault)
            time.sleep(SICK_S)
            others = [origin for origin in self.cluster.origins if origin is not node]
            heirs = [other.name for other in others if request(other.host, "GET /v1/status")[1].get("leader")]
            self.record.add("sick", fault=kind, node=node.name, heirs=heirs, check=self.run("check").stdout)
            next(fault, None)
            self.record.add("round", t0=t0, faults=[(kind, node.name)])
            self.level()


class OriginReads(Story):
    """Each origin is read again as soon as another has answered, by several clients at once, while leaders stutter."""

    def keep_reading(self, first: int) -> None:
        readers = itertools.cycle(Reader(self.cluster, origin) for origin in self.cluster.origins)
        for reader in itertools.islice(readers, first, None):
            if self.stop_pipeline.is_set():
                return
            reader.read()

    def rounds(self) -> None:
        for first in range(6):
            self.spawn(self.keep_reading, first)
        super().rounds()


class Deploy(Story):
    """Every subscriber is redeployed under a new name and then under its own, and a leader is killed after each pass."""

    def listed(self) -> dict[str, str]:
        return {e["name"]: e["state"] for e in self.pipeline.ask("GET /v1/fleet?current=true")["subscribers"]}

    def rounds(self) -> None:
        for suffix in ["-next", ""]:
            for node in self.cluster.subscribers:
                self.record.add("fault", fault="deploy", node=node.name, publishing=self.pipeline.publishing.is_set())
                with self.faults.down(node, number=signal.SIGTERM):
                    node.suffix = suffix
                    if suffix:
                        sh(f"find {node.dir} -mindepth 1 -delete")
                self.wait(lambda: self.listed().get(node.name + suffix) != "live" and node.name)
            with self.faults.down(self.leader()):
                pass
            self.wait(lambda: self.unready("origin"))
            time.sleep(FRESH_S)
            for origin in self.cluster.origins:
                listed = [entry["name"] for entry in request(origin.host, "GET /v1/fleet")[1]["subscribers"]]
                self.record.add("deployed", node=origin.name, suffix=suffix, listed=listed)
        self.level()


class Erasure(Story):
    """After its faults, a source holds back a change while its key is erased, so that every run has a backlog."""

    def rounds(self) -> None:
        super().rounds()
        self.cluster.backlog_due.set()
        self.wait(lambda: self.cluster.backlog_due.is_set() and "the backlog's key to be erased")


class Restore(Story):
    """After its faults, all origins lose their disks. A backup from before the last erasures is restored."""

    def rounds(self) -> None:
        self.wait(lambda: not backups.take(self.cluster, None, Path("/run/early")) and "a backup")
        super().rounds()

    def dump(self, node: Node) -> Table:
        _, lines, _ = request_lines(node.host, "GET /v1/dump", timeout=10)
        return {line["key"]: line["tags"] for line in lines if "key" in line}

    def note_tables(self, step: str, version: int) -> None:
        def behind() -> list[str]:
            statuses = [request(node.host, "GET /v1/status")[1] for node in self.cluster.of("sidecar")]
            return [str(s.get("name")) for s in statuses if (s.get("state"), s.get("version")) != ("live", version)]

        self.wait(behind, 3 * RECOVERY_S)
        for node in self.cluster.of("sidecar"):
            self.record.add("restored", step=step, node=node.name, **summary(self.dump(node)))

    def note_unadopted(self) -> None:
        """These dumps are of the former log, and so are checked like any before."""
        for node in self.cluster.of("sidecar"):
            self.wait(lambda: request(node.host, "GET /readyz")[0] != 200 and node.name, ALONE_S + RECOVERY_S)
            Reader(self.cluster, node).dump()
            self.record.add("unadopted", node=node.name, state=request(node.host, "GET /v1/status")[1].get("state"))

    def restore(self) -> None:
        line = "restore --from /run/early --erasures /run/erasures"
        first = subprocess.Popen(self.command(line), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.wait(lambda: not self.pipeline.ask("GET /v1/seed")["seed"] and "the restore to begin")
        with self.faults.down(self.leader()):
            first.kill()
        self.wait(lambda: self.unready("origin"))
        self.run(line).check_returncode()

    def stages(self) -> None:
        super().stages()
        cluster, (early, late, _) = self.cluster, self.cluster.of("sidecar")
        self.run("backup --to /run/erasures --only-erasures").check_returncode()
        cluster.stop(cluster.of("embedded"))  # It would record reads of the new log, which the model does not have.
        cluster.flags["origin"] = "--await-restore"
        with self.faults.down(*cluster.origins):
            for origin in cluster.origins:
                sh(f"find {origin.dir} -mindepth 1 -delete")
        self.wait(lambda: self.unready("origin"))
        with self.faults.down(early):
            pass
        self.restore()
        with self.faults.down(late):
            pass
        self.note_unadopted()

        offsets = {source["name"]: source["offset"] for source in self.pipeline.ask("GET /v1/sources")["sources"]}
        skips = {name: {"writer": name, "seq": 10**9, "changes": []} for name in NAMED}
        numbers = {name: self.pipeline.ask("POST /v1/changes", skips[name], (409,))["next_seq"] - 1 for name in NAMED}
        self.record.add("cursors", offsets=offsets, numbers=numbers)
        self.run("adopt --give-up").check_returncode()
        self.note_tables("restore", 1)

        table = self.dump(early) | {f"u{number}": self.pipeline.row() for number in range(cluster.rows)}
        rows = (json.dumps({"key": key, "tags": tags}) + "\n" for key, tags in table.items())
        Path("/run/build.jsonl").write_text("".join(rows))
        self.record.add("rebuilt", table=table)
        self.run("publish /run/build.jsonl --at 0 --force --wait").check_returncode()
        self.note_tables("build", 2)


STORIES = {"sick": Sick, "origin-reads": OriginReads, "deploy": Deploy, "erasure": Erasure, "restore": Restore}
