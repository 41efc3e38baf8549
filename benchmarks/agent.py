#!/usr/bin/env python3
"""Times an agent on four cores: after a reboot just before a checkpoint is due, and after each of three kills.

Usage: benchmarks/agent.py FOLDER ROWS, from the root of the checkout. The first run on a folder only prepares it.
2,000 changes a second flow meanwhile. A time runs from the agent's start until an attached reader's staleness is under 250 ms.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

PORT = int(os.environ.get("PORT_BASE", "7600"))
ORIGIN = f"http://127.0.0.1:{PORT + 1}"
# The earliest checkpoint follows a change for every 530 bytes of the last, less a tenth.
CHANGES_PER_BYTE = 0.88 / 530
FILL_RATE = 80_000


@contextmanager
def running(words: str, log: Path) -> Iterator[None]:
    with log.open("ab") as out, subprocess.Popen(words.split(), stdout=out, stderr=out) as child:
        try:
            yield
        finally:
            child.kill()


def status(port: int) -> Any:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with suppress(OSError), opener.open(f"http://127.0.0.1:{port}/v1/status") as answer:
        return json.load(answer)
    return {}


def seconds_until(reached: Callable[[], object]) -> float:
    start = time.monotonic()
    while not reached():
        if time.monotonic() > start + 600:
            raise TimeoutError("see the logs in the folder")
        time.sleep(0.01)
    return time.monotonic() - start


class Site:
    def __init__(self, folder: Path, rows: int, shared: str) -> None:
        self.folder, self.rows, self.shared = folder, rows, shared

    def origin(self, name: str) -> str:
        words = f"bin/tidemark origin --name origin --dir {self.folder / name}"
        return f"{words} --listen 127.0.0.1:{PORT} --http 127.0.0.1:{PORT + 1}"

    def agent(self, name: str) -> str:
        cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-4:]))
        words = f"taskset -c {cores} bin/tidemark subscriber --name agent --dir {self.folder / name}"
        return f"{words} --share {self.shared} --origin {ORIGIN} --listen 127.0.0.1:0 --http 127.0.0.1:{PORT + 2}"

    def writes(self, rate: int, seconds: float) -> str:
        words = f"bin/rig writes --origin {ORIGIN} --rows {self.rows} --rate {rate} --per-write {rate // 1000}"
        return f"{words} --warm-up 0s --duration {1000 * seconds:.0f}ms"

    def prepare(self) -> None:
        table = self.folder / "table"
        subprocess.run(f"bin/rig table {table} --rows {self.rows}".split(), check=True)
        with running(self.origin("origin"), self.folder / "origin.log"):
            seconds_until(lambda: "head" in status(PORT + 1))
            with running(self.agent("agent"), self.folder / "agent.log"):
                subprocess.run(f"bin/tidemark publish {table} --at 0 --origin {ORIGIN}".split(), check=True)
                shutil.rmtree(table)
                seconds_until((self.folder / "agent/checkpoint").exists)
                stored = sum(file.stat().st_size for file in (self.folder / "agent/chunks").rglob("*"))
                changes = CHANGES_PER_BYTE * stored
                subprocess.run(self.writes(FILL_RATE, changes / FILL_RATE).split(), check=True)
                seconds_until(lambda: status(PORT + 2)["position"] == status(PORT + 1)["head"])
                time.sleep(2)  # Its log is on its way to the disk.

    def start(self) -> float:
        import tidemark

        with tidemark.attach(self.shared) as table, running(self.agent("agent-copy"), self.folder / "agent.log"):

            def is_current() -> bool:
                with suppress(tidemark.NotReadyError), table.view() as view:
                    return view.staleness_ms is not None and bool(view.staleness_ms < 250)
                return False

            seconds = seconds_until(is_current)
            time.sleep(2)
        time.sleep(1)
        return seconds

    def measure(self) -> None:
        for name in ("origin", "agent"):
            shutil.rmtree(self.folder / f"{name}-copy", ignore_errors=True)
            shutil.copytree(self.folder / name, self.folder / f"{name}-copy")
        os.sync()
        with running(self.origin("origin-copy"), self.folder / "origin.log"):
            seconds_until(lambda: status(PORT + 1).get("ready", False))
            changes = status(PORT + 1)["head"]
            with running(self.writes(2000, 900), self.folder / "writes.log"):
                seconds_until(lambda: status(PORT + 1)["head"] > changes)
                reboot, *takeovers = (f"{self.start():.2f}" for _ in range(4))
        print(f"reboot_s={reboot} replayed={changes} takeover_s={','.join(takeovers)}")


def main() -> None:
    subprocess.run(["make", "--silent", "-C", "clients/c"], check=True)
    subprocess.run(["bin/tidemark", "--version"], check=True, capture_output=True)
    sys.path.append("clients/python")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as shared:
        site = Site(Path(sys.argv[1]), int(sys.argv[2]), shared)
        (site.measure if site.folder.exists() else site.prepare)()


if __name__ == "__main__":
    main()
