#!/usr/bin/env python3
"""Times how an emptied origin copies the log from two far peers, over one link that all their traffic shares.

Run it from the checkout that is to be measured, which may be of an earlier release.
The rate is that at which its log grows, from the first tenth to the end, or for as long as is allowed.
Increments flow throughout, and the emptied origin's count of them is checked.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

from refresh import FIRST_PORT, ORIGINS, Fleet, retry

ROWS = 100_000
WRITE = 2000  # Changes in each of Flood's writes.
FRONTS = {origin: FIRST_PORT + 10 + number for number, origin in enumerate(ORIGINS)}


class FarFleet(Fleet):
    def java(self, program: str, words: str) -> subprocess.Popen[bytes]:
        source = Path(__file__).with_name("long_log") / f"{program}.java"
        java = f"{os.environ['JAVA_HOME']}/bin/java @conf/jvm/all -XX:+UseParallelGC -Xmn32m -Xmx1g -cp out/rig/lib/*"
        self.processes[program] = subprocess.Popen(f"{java} {source} {words}".split())
        return self.processes[program]

    def link(self, trip_ms: int, mbit: int) -> None:
        routes = " ".join(f"{FRONTS[origin]}:{self.address(origin).split(':')[1]}" for origin in ORIGINS)
        self.java("Distance", f"{trip_ms} {mbit} {routes}")

    def peer(self, name: str) -> str:
        return f"127.0.0.1:{FRONTS[name]}"

    def start_origin(self, name: str) -> None:
        self.start("origin", name, "--advertise", self.peer(name), "--region", name)

    def status(self, name: str) -> Any:
        return json.loads(retry(self.url(name) + "/v1/status"))

    def form(self, trip_ms: int, mbit: int) -> None:
        self.link(trip_ms, mbit)
        for origin in ORIGINS:
            self.start_origin(origin)
        for origin in ORIGINS:
            retry(self.url(origin) + "/readyz")

    def fill(self, changes: int) -> None:
        self.form(0, 100_000)
        self.run(f"publish {self.generate('')} --at 0")
        leader = next(origin for origin in ORIGINS if self.status(origin).get("leader"))
        if self.java("Flood", f"{self.url(leader)} rig {ROWS} 0 {changes // WRITE}").wait() != 0:
            raise RuntimeError("the flood failed")
        # The flood brought hours of log in a minute, so the snapshots get the time to follow it.
        time.sleep(15)
        self.kill(list(self.processes))

    def copy(self, most_seconds: float) -> str:
        leader = next(origin for origin in ORIGINS if self.status(origin).get("leader"))
        name = next(origin for origin in reversed(ORIGINS) if origin != leader)
        self.kill([name])
        shutil.rmtree(self.work / name)
        # A copy's files are a little smaller, as it writes them in fuller blocks.
        whole, start = 0.99 * self.status(leader)["log_bytes"], time.monotonic()
        writer = Counter(self.url(leader))
        self.start_origin(name)
        seen: list[tuple[float, int]] = []
        while time.monotonic() < start + most_seconds and not (seen and seen[-1][1] >= whole):
            time.sleep(0.1)
            if held := self.status(name).get("log_bytes", 0):
                seen.append((time.monotonic() - start, held))
        waits = writer.stop()
        (first, tenth), (last, held) = next(got for got in seen if got[1] >= seen[-1][1] / 10), seen[-1]
        rate = (held - tenth) / max(last - first, 0.1) / 1e6
        result = f"{held / 1e6:.0f} of {whole / 1e6:.0f} MB after {last:.1f} s, a tenth at {first:.1f}: {rate:.1f} MB/s"
        result += f"; writes took {waits[len(waits) // 2] * 1000:.0f} ms, at worst {waits[-1] * 1000:.0f}"
        if held >= whole:
            retry(self.url(name) + "/readyz")
            time.sleep(1)
            rows = json.loads(retry(self.url(name) + "/v1/read", {"keys": [writer.name]}))["rows"]
            if rows != [{"n": str(len(waits))}]:
                raise AssertionError(f"{len(waits)} increments were saved, and it has {rows}")
        return result


class Counter(threading.Thread):
    """Saves one increment after another, and times each."""

    def __init__(self, url: str) -> None:
        super().__init__(name=f"counter-{time.time_ns()}", daemon=True)
        self.url, self.over = url, False
        self.waits: list[float] = []
        self.start()

    def run(self) -> None:
        changes = [{"op": "increment", "key": self.name, "name": "n", "by": 1}]
        while not self.over:
            start = time.monotonic()
            retry(self.url + "/v1/changes", {"writer": self.name, "seq": len(self.waits) + 1, "changes": changes})
            self.waits.append(time.monotonic() - start)

    def stop(self) -> list[float]:
        self.over = True
        self.join()
        return sorted(self.waits)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--changes", type=int, default=40_000_000)
    parser.add_argument("--round-trip", type=int, default=70, help="in ms")
    parser.add_argument("--mbit", type=int, default=1000)
    parser.add_argument("--seconds", type=float, default=40, help="the most that a copy is given")
    parser.add_argument("--work", type=Path, help="keeps the origins' data between runs")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    for program in ("bin/rig", "bin/tidemark"):
        subprocess.run([program, "--version"], check=True, capture_output=True)
    with tempfile.TemporaryDirectory(prefix="far-copy-") as work:
        folder = options.work or Path(work)
        folder.mkdir(exist_ok=True)
        fleet = FarFleet(folder, ROWS, "SEGMENTS")
        try:
            if not (fleet.work / ORIGINS[0]).exists():
                fleet.fill(options.changes)
            fleet.form(options.round_trip, options.mbit)
            time.sleep(3)
            print(fleet.copy(options.seconds))
        finally:
            fleet.kill(list(fleet.processes))


if __name__ == "__main__":
    main()
