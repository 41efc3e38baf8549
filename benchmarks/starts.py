#!/usr/bin/env python3
"""Times a host's starts on four cores, each until it is ready, and says where its processor's seconds went.

    benchmarks/starts.py FOLDER ROWS [--shape SHAPE] [--mbit N] [START...]

Run it from the root of the checkout to measure, which may be of an earlier release. The first run on a folder only
prepares it. A start is one of:
    fresh  from its disk, straight after it has written a checkpoint
    late   from its disk, just before the next is due
    cold   with an empty disk, as late. With --mbit its link is capped, which needs root
    slice  the same for an eighth of the table
2,000 changes a second flow meanwhile. A host is ready only once it is current, and must then meet the origin's digest.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import network
from agent import CHANGES_PER_BYTE, PORT, seconds_until
from refresh import call

FILL_RATE = 150_000
STARTS = ["fresh", "late", "cold", "slice"]
THREADS = {"C. Compiler": "compilers", "G1|GC": "collector", "tidemark-bulk": "bulk", "tidemark-stream": "table"}


@contextmanager
def running(words: str, log: Path) -> Iterator[int]:
    with log.open("ab") as out, subprocess.Popen(words.split(), stdout=out, stderr=out) as child:
        try:
            yield child.pid
        finally:
            child.kill()


def processor_seconds(pid: int) -> str:
    spent: Counter[str] = Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            name, rest = (task / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
            kind = next((kind for pattern, kind in THREADS.items() if re.match(pattern, name)), "other")
            spent[kind] += int(rest.split()[11]) + int(rest.split()[12])
    return ", ".join(f"{kind} {ticks / os.sysconf('SC_CLK_TCK'):.1f}" for kind, ticks in spent.most_common())


class Site:
    def __init__(self, args: argparse.Namespace) -> None:
        self.folder: Path = args.folder
        self.rows = f"--rows {args.rows} --shape {args.shape}"
        self.mbit: int = args.mbit
        self.origin_at, self.host_at = ("10.0.0.1", network.address(0)) if self.mbit else ("127.0.0.1", "127.0.0.1")
        self.url = f"http://{self.origin_at}:{PORT + 1}"
        self.cores = [str(core) for core in sorted(os.sched_getaffinity(0))]

    def status(self, of_host: bool = False) -> Any:
        with suppress(OSError):
            return json.loads(call((f"http://{self.host_at}:{PORT + 2}" if of_host else self.url) + "/v1/status"))
        return {}

    def is_ready(self) -> bool:
        time.sleep(0.03)  # Asking more often would take the host's cores.
        return bool(self.status(True).get("ready"))

    def elsewhere(self, words: str) -> str:
        return f"taskset -c {','.join(self.cores[:-4] or self.cores)} {words}"

    @contextmanager
    def origin(self) -> Iterator[None]:
        words = f"bin/tidemark origin --name origin --dir {self.folder}/origin --insecure"
        words += f" --listen {self.origin_at}:{PORT} --http {self.origin_at}:{PORT + 1}"
        with running(self.elsewhere(words), self.folder / "origin.log"):
            seconds_until(lambda: self.status().get("ready"))
            yield

    @contextmanager
    def host(self, flags: str = "") -> Iterator[int]:
        words = f"taskset -c {','.join(self.cores[-4:])} bin/tidemark subscriber --name host --dir {self.folder}/host"
        words += f" --origin {self.url} --listen {self.host_at}:0 --http {self.host_at}:{PORT + 2} --insecure {flags}"
        with running(("ip netns exec host " if self.mbit else "") + words, self.folder / "host.log") as pid:
            yield pid

    def writes(self, rate: int, seconds: float) -> str:
        words = f"bin/rig writes --origin {self.url} {self.rows} --rate {rate} --per-write {rate // 1000}"
        return self.elsewhere(f"{words} --warm-up 0s --duration {1000 * seconds:.0f}ms --seed {time.time_ns() % 9999}")

    def fill(self, changes: float) -> None:
        subprocess.run(self.writes(FILL_RATE, changes / FILL_RATE).split(), check=True, capture_output=True)
        seconds_until(lambda: self.status(True).get("position") == self.status()["head"])
        time.sleep(2)  # Its log is on its way to the disk.

    def copy(self, source: str, target: str) -> None:
        shutil.rmtree(self.folder / target, ignore_errors=True)
        shutil.copytree(self.folder / source, self.folder / target)

    def prepare(self) -> None:
        table, checkpoint = self.folder / "table", self.folder / "host/checkpoint"
        subprocess.run(f"bin/rig table {table} {self.rows} --parts 16".split(), check=True)
        with self.origin(), self.host():
            subprocess.run(f"bin/tidemark publish {table} --at 0 --origin {self.url}".split(), check=True)
            shutil.rmtree(table)
            seconds_until(checkpoint.exists)
            downloaded = checkpoint.read_bytes()
            changes = CHANGES_PER_BYTE * sum(file.stat().st_size for file in self.folder.glob("host/chunks/*"))
            self.fill(changes)
            while checkpoint.read_bytes() == downloaded and not list(self.folder.glob("host/chunks/draft-*")):
                self.fill(max(changes / 8, 200_000))
            seconds_until(lambda: checkpoint.read_bytes() != downloaded)
        self.copy("origin", "origin-fresh")
        self.copy("host", "host-fresh")
        with self.origin(), self.host():
            self.fill(changes)
        for name in ("origin", "host"):
            (self.folder / name).rename(self.folder / f"{name}-late")

    def start(self, kind: str) -> None:
        shutil.rmtree(self.folder / "host", ignore_errors=True)
        if kind in ("fresh", "late"):
            self.copy(f"host-{kind}", "host")
        os.sync()
        with ExitStack() as stack:
            stack.enter_context(network.capped({"host": self.mbit} if self.mbit else {}))
            pid = stack.enter_context(self.host("--table default:0/8" if kind == "slice" else ""))
            seconds = seconds_until(self.is_ready)
            spent, ready = processor_seconds(pid), self.status(True)
            seconds_until(lambda: self.status(True)["verified_position"] >= ready["position"])
        megabytes = ready["bulk_bytes_received"] / 1e6
        wire = f", {8 * megabytes / self.mbit:.1f} s of its link" if self.mbit else ""
        print(f"{kind}_s={seconds:.2f} at {ready['position']}, {megabytes:.0f} MB{wire}: {spent}", flush=True)

    def measure(self, starts: list[str]) -> None:
        for state in ("fresh", "late"):
            kinds = [kind for kind in starts if (kind == "fresh") == (state == "fresh")]
            if kinds:
                self.copy(f"origin-{state}", "origin")
                with self.origin(), running(self.writes(2000, 900), self.folder / "writes.log"):
                    head = self.status()["head"]
                    seconds_until(lambda: self.status()["head"] > head)
                    for kind in kinds:
                        self.start(kind)


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("rows", type=int)
    parser.add_argument("starts", nargs="*", default=STARTS)
    parser.add_argument("--shape", default="SEGMENTS")
    parser.add_argument("--mbit", type=int, default=0)
    args = parser.parse_intermixed_args()
    subprocess.run(["bin/tidemark", "--version"], check=True, capture_output=True)
    if args.mbit:
        network.isolate()
        network.add_host("host", 0)
    if args.folder.exists():
        Site(args).measure(args.starts)
    else:
        args.folder.mkdir(parents=True)
        Site(args).prepare()


if __name__ == "__main__":
    main()
