#!/usr/bin/env python3
"""Times builds and rollbacks on three origins, a relay and four subscribers, through the commands alone.

Run it from the checkout that is to be measured, which may be of an earlier release:
    benchmarks/refresh.py [--reference] [--rate N] [--subscribers N] [--fleet-work FOLDER] ROWS [SHAPE [STEP...]]
A step is changed:PERCENT, files:PERCENT, rewrite, waves (a rewrite in default waves), rollback, newcomer or restart.
Increments flow throughout.
Each time runs from the command's start until every subscriber serves the version, whose digest each has checked.
"Oldest" is the longest that a change took, from when it was due, until a subscriber showed it.
In brackets are the stalls behind the five slowest: how many had each cause, and its longest in ms.
"""

import argparse
import http.client
import json
import multiprocessing
import os
import random
import re
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from datetime import datetime
from pathlib import Path
from typing import Any

import network
from stalls import Stalls

STEPS = ["changed:1", "files:1", "files:10", "rollback", "newcomer", "restart", "rewrite", "rollback"]
ORIGINS = ["origin-1", "origin-2", "origin-3"]
FIRST_PORT = int(os.environ.get("PORT_BASE", "21000"))
# Stands for the hours of a job, in which the origins may prepare for its build.
JOB_SECONDS_PER_ROW = 4e-6
STARTING = {
    "listens": "origin started in zone",
    "led": "origin Leader none",
    "caught-up": "origin caught up",
    "snapshot": "origin loaded link 1",
    "loaded": "origin switched to",
}
ROLLING = {"commit": "origin new -> rolling", "staged": "bidder staged", "switched": "bidder switched to"}
FORK = multiprocessing.get_context("fork")


def call(url: str, body: object = None) -> Any:
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"Content-Type": "application/json"})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as answer:
        return answer.read()


def retry(url: str, body: object = None) -> Any:
    deadline = time.monotonic() + 600
    while True:
        try:
            return call(url, body)
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.02)


class Fleet:
    def __init__(self, work: Path, rows: int, shape: str, reference: bool = False, others: Path | None = None) -> None:
        self.work, self.rows, self.shape = work, rows, shape
        self.reference, self.others = reference, others or work
        self.names = list(ORIGINS)
        self.mbits: dict[str, int] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.urls = ",".join(self.url(origin) for origin in ORIGINS)
        self.stalls = Stalls(work)

    def address(self, name: str, offset: int = 0) -> str:
        number = self.names.index(name)
        return f"{network.address(number) if self.reference else '127.0.0.1'}:{FIRST_PORT + 2 * number + offset}"

    def peer(self, name: str) -> str:
        """Where the other origins reach it."""
        return self.address(name)

    def url(self, name: str) -> str:
        return "http://" + self.address(name, 1)

    def start(self, role: str, name: str, *flags: str) -> None:
        if name not in self.names:
            self.names.append(name)
        if self.reference and name not in self.processes:
            self.mbits[name] = network.SUBSCRIBER_MBIT if role == "subscriber" else network.SERVER_MBIT
            network.add_host(name, self.names.index(name))
        peers = ",".join(f"{origin}={self.peer(origin)}" for origin in ORIGINS)
        folder = (self.work if role == "origin" else self.others) / name
        words = f"ip netns exec {name} " if self.reference else ""
        words += f"bin/tidemark {role} --name {name} --dir {folder} --listen {self.address(name)}"
        words += f" --http {self.address(name, 1)} " + (
            f"--peers {peers}" if role == "origin" else f"--origin {self.urls}"
        )
        words += " --insecure" if self.reference else ""
        options = f"{os.environ.get('TIDEMARK_JAVA_OPTS', '')} {self.stalls.jvm_flag(name)}"
        with (self.work / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                [*words.split(), *flags], stdout=log, stderr=log, env=os.environ | {"TIDEMARK_JAVA_OPTS": options}
            )

    def kill(self, names: list[str]) -> None:
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes[name].wait()

    def run(self, words: str) -> None:
        done = subprocess.run(["bin/tidemark", *words.split(), "--origin", self.urls], capture_output=True, text=True)
        if done.returncode != 0:
            raise RuntimeError(done.stderr)

    def generate(self, flags: str) -> Path:
        folder = self.work / "table"
        subprocess.run(f"bin/rig table {folder} --rows {self.rows} --shape {self.shape} {flags}".split(), check=True)
        return folder

    def write(self, keys: list[str], rate: int = 2000, writer: int = 1) -> None:
        draw, start = random.Random(writer), time.monotonic()
        for seq in range(1, sys.maxsize):
            busy = (keys[int(len(keys) * draw.random() ** 4)] for _ in range(rate // 50))
            changes = [{"op": "increment", "key": key, "name": "bids", "by": 1} for key in busy]
            retry(self.url(ORIGINS[0]) + "/v1/changes", {"writer": f"load-{writer}", "seq": seq, "changes": changes})
            time.sleep(max(0, start + seq / 50 - time.monotonic()))


def probe(origin: str, subscriber: str, out: Path, reference: bool) -> None:
    """Writes down how long each of 20 changes a second takes to show. It has a process of its own."""
    connections = {address: http.client.HTTPConnection(address, timeout=60) for address in (origin, subscriber)}
    if reference:
        # A bidder's reads do not cross its link.
        with network.inside("bidder-0"):
            connections[subscriber].connect()

    def post(address: str, path: str, body: object, field: str, least: int) -> int:
        while True:
            try:
                connections[address].request(
                    "POST", path, json.dumps(body).encode(), {"Content-Type": "application/json"}
                )
                if (got := int(json.loads(connections[address].getresponse().read()).get(field, 0))) >= least:
                    return got
            except (OSError, http.client.HTTPException):
                connections[address].close()
                time.sleep(0.02)
            time.sleep(0.001)

    due = 0.0
    with out.open("w", buffering=1) as times:
        for seq in range(1, sys.maxsize):
            due = max(due + 0.05, time.monotonic())
            time.sleep(max(0, due - time.monotonic()))
            change = {"op": "increment", "key": "timed", "name": "n", "by": 1}
            last = post(origin, "/v1/changes", {"writer": "timed", "seq": seq, "changes": [change]}, "last", 1)
            saved = time.monotonic()
            post(subscriber, "/v1/read", {"keys": ["timed"]}, "position", last)
            print(due, time.monotonic() - due, saved - due, file=times)


class Refreshes(Fleet):
    nights = 0

    def sent_bytes(self) -> int:
        return sum(json.loads(retry(self.url(origin) + "/v1/status"))["bulk_bytes_sent"] for origin in ORIGINS)

    def processor_seconds(self) -> list[float]:
        """Of the commands, each origin and one subscriber."""
        stats = [Path(f"/proc/{self.processes[name].pid}/stat").read_text().split() for name in [*ORIGINS, "bidder-0"]]
        commands = resource.getrusage(resource.RUSAGE_CHILDREN)
        return [commands.ru_utime + commands.ru_stime, *((int(stat[13]) + int(stat[14])) / 100 for stat in stats)]

    def oldest(self, start: float, end: float) -> str:
        while True:
            samples = [[*map(float, line.split())] for line in (self.work / "probe.log").read_text().split("\n")[:-1]]
            if samples and samples[-1][0] > end:
                during = sorted((got for got in samples if start <= got[0] <= end + 0.05), key=lambda got: got[1])
                due, wait, saved = during[-1]
                causes = self.stalls.behind([(got[0], got[1]) for got in during[-5:]])
                return f"oldest {wait * 1000:.0f} ms (saved in {saved * 1000:.0f}) at {due - start:.1f} s [{causes}]"
            time.sleep(0.1)

    def stages(self) -> str:
        """The long stages of the last publish, from its origin's log, each by the first and last word of its name."""
        lines = [line for origin in ORIGINS for line in (self.work / f"{origin}.log").read_text().splitlines()]
        last = max((line for line in lines if "publish done" in line), default="")
        found = [(name.split(), int(ms)) for name, ms in re.findall(r"[;,] ([a-z' ]+) (\d+) ms", last)]
        return ", ".join(f"{'-'.join(name[:1] + name[1:][-1:])} {ms / 1000:.1f}" for name, ms in found if ms >= 300)

    def events(self, start: float, patterns: dict[str, str]) -> str:
        """How long after the start the nodes' logs first and last had each of these."""
        since = time.time() - (time.monotonic() - start)
        text = "".join(f"{name} {line}" for name in self.names for line in (self.work / f"{name}.log").open())
        said = []
        for event, pattern in patterns.items():
            role, words = pattern.split(" ", 1)
            stamps = re.findall(rf"^{role}\S* (\S+Z) .*{words}", text, re.MULTILINE)
            if times := [at for stamp in stamps if (at := datetime.fromisoformat(stamp).timestamp() - since) > 0]:
                said.append(f"{event} {'-'.join(dict.fromkeys(f'{at:.1f}' for at in (min(times), max(times))))}")
        return ", ".join(said)

    def timed(self, words: str, waves: bool = False) -> str:
        os.sync()
        with network.capped(self.mbits):
            time.sleep(1)
            sent, spent, start = self.sent_bytes(), self.processor_seconds(), time.monotonic()
            self.run(words + (" --wait" if waves else " --one-wave --wait"))
            end = time.monotonic()
            oldest = self.oldest(start, end)
        costs = "/".join(f"{now - before:.0f}" for now, before in zip(self.processor_seconds(), spent, strict=True))
        sent = self.sent_bytes() - sent
        stages = ("" if words == "rollback" else self.stages() + "; ") + self.events(start, ROLLING)
        return f"{end - start:.1f} s ({stages}), CPU {costs} s, sent {sent / 1e6:.1f} MB, {oldest}"

    def first(self, subscribers: int, rate: int) -> str:
        table = self.generate("")
        subprocess.run(["bin/tidemark", "--version"], check=True, capture_output=True)
        for origin in ORIGINS:
            self.start("origin", origin)
        self.start("relay", "relay")
        retry(self.url("relay") + "/readyz")
        for number in range(subscribers):
            self.start("subscriber", f"bidder-{number}")
        with (table / "part-0.jsonl").open() as part:
            keys = [line.split('"', 4)[3] for line in part]
        FORK.Process(target=self.write, args=(keys,), daemon=True).start()
        time.sleep(5)
        start = time.monotonic()
        self.run(f"publish {table} --at 0 --one-wave --wait")
        result = f"{time.monotonic() - start:.1f} s ({self.stages()})"
        shutil.rmtree(table)
        for name in self.names:
            retry(self.url(name) + "/readyz")
        ends = (self.address(ORIGINS[0], 1), self.address("bidder-0", 1), self.work / "probe.log", self.reference)
        FORK.Process(target=probe, args=ends, daemon=True).start()
        for writer in range(2, 6) if rate > 2000 else []:
            FORK.Process(target=self.write, args=(keys, (rate - 2000) // 4, writer), daemon=True).start()
        os.sync()
        time.sleep(10)
        return f"{result}; at rest, {self.oldest(time.monotonic() - 5, time.monotonic())}"

    def build(self, percent: float, changed_only: bool) -> str:
        self.nights += 1
        folder, draw = self.work / f"night-{self.nights}", random.Random(self.nights)
        self.run(f"cut --stamp {folder}")
        job_ends = time.monotonic() + JOB_SECONDS_PER_ROW * self.rows
        words = ["bin/tidemark", "export", "--stamp", str(folder), "--origin", self.urls]
        with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=1 << 20) as export:
            with (folder / "rows.jsonl").open("wb") as out:
                for line in export.stdout or []:
                    if draw.random() * 100 < percent:
                        out.write(
                            line.replace(
                                b'"tags":{"', b'"tags":{"model-%d":"%d","' % (self.nights, draw.getrandbits(30))
                            )
                        )
                    elif not changed_only:
                        out.write(line)
        time.sleep(max(0, job_ends - time.monotonic()))
        result = self.timed(f"publish {folder}" + (" --changed-only" if changed_only else ""))
        self.run(f"cut release --stamp {folder}")
        shutil.rmtree(folder)
        return result

    def step(self, step: str) -> str:
        kind, _, percent = step.partition(":")
        if kind == "changed" and b"--changed-only" not in subprocess.check_output(
            ["bin/tidemark", "publish", "--help"]
        ):
            return "not in this release"
        if percent:
            return self.build(float(percent), kind == "changed")
        if kind == "rollback":
            return self.timed("rollback")
        if kind in ("rewrite", "waves"):
            table = self.generate("--churn 1 --rewrite")
            head = json.loads(retry(self.url(ORIGINS[0]) + "/v1/status"))["head"]
            result = self.timed(f"publish {table} --at {head}", kind == "waves")
            shutil.rmtree(table)
            return result
        if kind == "restart":
            self.kill(ORIGINS)
        start = time.monotonic()
        if kind == "restart":
            for origin in ORIGINS:
                self.start("origin", origin)
            change = {"op": "increment", "key": "probe", "name": "n", "by": 1}
            retry(self.url(ORIGINS[0]) + "/v1/changes", {"writer": f"probe-{start:.0f}", "seq": 1, "changes": [change]})
        else:
            self.start("subscriber", f"bidder-{len(self.names)}")
            retry(self.url(self.names[-1]) + "/readyz")
        result = f"{time.monotonic() - start:.1f} s"
        if kind == "restart":
            result += f" ({self.events(start, STARTING)}), CPU {sum(self.processor_seconds()[1:4]):.0f} s"
        time.sleep(8 if kind == "restart" else 1)
        return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rows", type=int)
    parser.add_argument("shape", nargs="?", default="SEGMENTS")
    parser.add_argument("steps", nargs="*", default=STEPS)
    parser.add_argument("--reference", action="store_true", help="cap each node's link during refreshes; needs root")
    parser.add_argument("--rate", type=int, default=2000, help="changes a second, once the first table is served")
    parser.add_argument("--subscribers", type=int, default=4)
    parser.add_argument("--fleet-work", help="a folder for all but the origins' data, such as /dev/shm")
    options = parser.parse_args()
    if options.reference:
        network.isolate()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with (
        tempfile.TemporaryDirectory(prefix="refresh-") as work,
        tempfile.TemporaryDirectory(prefix="refresh-", dir=options.fleet_work) as others,
    ):
        fleet = Refreshes(Path(work), options.rows, options.shape, options.reference, Path(others))
        try:
            print("first:", fleet.first(options.subscribers, options.rate), flush=True)
            for step in options.steps:
                print(f"{step}:", fleet.step(step), flush=True)
        finally:
            fleet.kill(list(fleet.processes))
            Path("out/refresh").mkdir(parents=True, exist_ok=True)
            for log in Path(work).glob("*.log"):
                shutil.copy(log, "out/refresh")


if __name__ == "__main__":
    main()
