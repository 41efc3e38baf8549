#!/usr/bin/env python3
"""Times increments of a placed table while its table servers fail, join and leave. It needs root.

    benchmarks/server_faults.py [--servers N] [--rate N] [--work FOLDER] ROWS [STEP...]
Three origins, the servers, a relay and a host of a tenth each have a network namespace. The table is published to the
origins, and placed under load. Each step lasts until `check` passes again. Its line gives that time, and the writes'
waits from when they were due. The run ends by comparing the counters with what was saved.
"""

import argparse
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import network
from refresh import FORK, ORIGINS, Fleet, call, retry

STEPS = "calm kill freeze cut slow_link slow_cpu empty old_disk add remove snapshot backup newcomer".split()
WRITERS, WRITES_A_SECOND, KEYS, OUTAGE_SECONDS = 4, 25, 50_000, 6


def changes_of(keys: list[str], rate: int, writer: int) -> Iterator[list[str]]:
    """The keys of each write in turn, of which a few are far busier than the rest."""
    draw = random.Random(writer)
    while True:
        yield [keys[int(len(keys) * draw.random() ** 4)] for _ in range(rate // WRITERS // WRITES_A_SECOND)]


def write(url: str, keys: list[str], rate: int, writer: int, work: Path) -> None:
    start = time.monotonic() + writer / WRITERS / WRITES_A_SECOND
    with (work / f"{writer}.waits").open("w", buffering=1) as waits:
        for seq, busy in enumerate(changes_of(keys, rate, writer), 1):
            due = start + seq / WRITES_A_SECOND
            time.sleep(max(0, due - time.monotonic()))
            if (work / "stop").exists():
                return
            changes = [{"op": "increment", "key": key, "name": "bids", "by": 1} for key in busy]
            retry(url + "/v1/changes", {"writer": f"load-{writer}", "seq": seq, "changes": changes})
            print(due, time.monotonic() - due, file=waits)


class Steps:
    def __init__(self, fleet: Fleet, servers: int) -> None:
        self.fleet = fleet
        self.names = map("server-{}".format, itertools.count(1))
        self.servers: list[str] = []
        for _ in range(servers):
            self.add_server()

    def add_server(self) -> None:
        self.servers.append(next(self.names))
        self.start(self.servers[-1])

    def start(self, server: str) -> None:
        self.fleet.start("table-server", server)
        retry(self.fleet.url(server) + "/healthz")

    def listed(self) -> list[dict[str, Any]]:
        return list(json.loads(retry(self.fleet.url(ORIGINS[0]) + "/v1/table-servers"))["servers"])

    def settle(self) -> None:
        for name in self.servers:
            retry(self.fleet.url(name) + "/readyz")
        while any(server["joining"] or server["problem"] for server in self.listed()):
            time.sleep(0.2)
        while subprocess.run(["bin/tidemark", "check", "--origin", self.fleet.urls], capture_output=True).returncode:
            time.sleep(1)

    def victim(self) -> str:
        self.servers.append(self.servers.pop(0))
        return self.servers[-1]

    @contextmanager
    def down(self, server: str) -> Iterator[Path]:
        self.fleet.kill([server])
        yield self.fleet.others / server
        self.start(server)

    @contextmanager
    def frozen(self, server: str) -> Iterator[None]:
        self.fleet.processes[server].send_signal(signal.SIGSTOP)
        yield
        self.fleet.processes[server].send_signal(signal.SIGCONT)

    def shaped(self, queue: str) -> None:
        network.shape(server := self.victim(), "add", queue)
        self.calm()
        network.shape(server, "delete")

    def place(self) -> None:
        self.fleet.run("table place default")

    def calm(self) -> None:
        time.sleep(OUTAGE_SECONDS)

    def kill(self) -> None:
        with self.down(self.victim()):
            self.calm()

    def freeze(self) -> None:
        with self.frozen(self.victim()):
            self.calm()

    def cut(self) -> None:
        self.shaped("pfifo limit 0")

    def slow_link(self) -> None:
        self.shaped("tbf rate 1mbit burst 4k latency 2s")

    def slow_cpu(self) -> None:
        server = self.victim()
        for _ in range(OUTAGE_SECONDS * 2):
            with self.frozen(server):
                time.sleep(0.45)
            time.sleep(0.05)

    def empty(self) -> None:
        with self.down(self.victim()) as folder:
            shutil.rmtree(folder)

    def old_disk(self) -> None:
        server, copy = self.victim(), self.fleet.others / "copy"
        with self.frozen(server):
            subprocess.run(["cp", "-a", self.fleet.others / server, copy], check=True)
        self.calm()
        with self.down(server) as folder:
            shutil.rmtree(folder)
            copy.rename(folder)

    def lose(self) -> None:
        """For good, so that the others copy its parts."""
        self.fleet.kill([server := self.servers.pop(0)])
        shutil.rmtree(self.fleet.others / server)

    def add(self) -> None:
        self.add_server()
        share = 4 * (48 // len(self.servers))
        while not any(each["name"] == self.servers[-1] and len(each["groups"]) >= share for each in self.listed()):
            time.sleep(0.2)

    def remove(self) -> None:
        self.fleet.run(f"table-servers remove {self.servers[0]}")
        self.lose()

    def snapshot(self) -> None:
        """Waits for the next that the log makes due."""
        before = self.snapshots()
        while self.snapshots() == before:
            time.sleep(0.5)

    def snapshots(self) -> int:
        return sum((self.fleet.work / f"{name}.log").read_text().count("fresh snapshot") for name in ORIGINS)

    def backup(self) -> None:
        self.fleet.run(f"backup --to {self.fleet.work}/backup")
        shutil.rmtree(self.fleet.work / "backup")

    def newcomer(self) -> None:
        self.fleet.kill(["host", "relay"])
        for name in ("host", "relay"):
            shutil.rmtree(self.fleet.others / name)
        start_readers(self.fleet)
        retry(self.fleet.url("host") + "/readyz")


def start_readers(fleet: Fleet) -> None:
    fleet.start("relay", "relay")
    fleet.start("subscriber", "host", "--table", "default:0/10")


def waits(work: Path, writer: int) -> list[list[float]]:
    return [list(map(float, line.split())) for line in (work / f"{writer}.waits").read_text().splitlines()]


def measure(name: str, step: Callable[[], None], steps: Steps) -> None:
    start, work = time.monotonic(), steps.fleet.work
    step()
    steps.settle()
    end = time.monotonic()
    while any(waits(work, writer)[-1][0] < end for writer in range(WRITERS)):
        time.sleep(0.2)
    ms = sorted(1000 * wait for writer in range(WRITERS) for due, wait in waits(work, writer) if start <= due <= end)
    print(
        f"{name} {end - start:.0f} s: p50 {ms[len(ms) // 2]:.0f}, p99 {ms[len(ms) * 99 // 100]:.0f}, worst {ms[-1]:.0f} ms"
    )


def megabytes(fleet: Fleet, name: str) -> str:
    resident = int(Path(f"/proc/{fleet.processes[name].pid}/statm").read_text().split()[1]) * 4096
    stored = int(subprocess.run(["du", "-sb", fleet.work / name], capture_output=True).stdout.split()[0])
    return f"{name} {resident // 10**6}/{stored // 10**6}"


def verify(fleet: Fleet, keys: list[str], rate: int) -> bool:
    saved: Counter[str] = Counter()
    for writer in range(WRITERS):
        for busy in itertools.islice(changes_of(keys, rate, writer), len(waits(fleet.work, writer))):
            saved.update(busy)
    for some in (keys[at : at + 1000] for at in range(0, len(keys), 1000)):
        rows = json.loads(call(fleet.url(ORIGINS[1]) + "/v1/read", {"keys": some}))["rows"]
        if [int(row.get("bids", 0)) for row in rows] != [saved[key] for key in some]:
            print("WRONG COUNTERS")
            return False
    print(f"all {saved.total()} increments were counted once")
    return True


def play(fleet: Fleet, options: argparse.Namespace) -> bool:
    for origin in ORIGINS:
        fleet.start("origin", origin)
    start_readers(fleet)
    steps, rows = Steps(fleet, options.servers), fleet.work / "rows"
    subprocess.run(["bin/rig", "table", f"--rows={options.rows}", rows], check=True, stdout=subprocess.DEVNULL)
    with min(rows.glob("*.jsonl")).open() as lines:
        keys = [json.loads(line)["key"] for line in itertools.islice(lines, KEYS)]
    fleet.run(f"publish {rows} --at 0 --wait")
    shutil.rmtree(rows)
    loads = [(fleet.url(ORIGINS[n % 3]), keys, options.rate, n, fleet.work) for n in range(WRITERS)]
    writers = [FORK.Process(target=write, args=load, daemon=True) for load in loads]
    for writer in writers:
        writer.start()
    steps.calm()
    measure("on the origins", steps.calm, steps)
    for name in ["place", *(options.steps or STEPS)]:
        measure(name, getattr(steps, name), steps)
    print("MB resident/on disk:", *(megabytes(fleet, name) for name in [ORIGINS[0], steps.servers[0], "relay", "host"]))
    (fleet.work / "stop").touch()
    for writer in writers:
        writer.join()
    return verify(fleet, keys, options.rate)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--servers", type=int, default=6)
    parser.add_argument("--rate", type=int, default=20_000, help="changes a second")
    parser.add_argument("--work", type=Path, help="a new folder for the nodes, which is kept")
    parser.add_argument("rows", type=int, help="of 1 KB each")
    parser.add_argument("steps", nargs="*", help=" ".join([*STEPS, "lose"]))
    options = parser.parse_args()
    os.environ["PYTHONUNBUFFERED"] = "1"
    network.isolate()
    with tempfile.TemporaryDirectory() as scratch:
        (work := options.work or Path(scratch)).mkdir(exist_ok=True)
        fleet = Fleet(work, options.rows, "segments", reference=True)
        try:
            return 0 if play(fleet, options) else 1
        finally:
            fleet.kill(list(fleet.processes))


if __name__ == "__main__":
    sys.exit(main())
