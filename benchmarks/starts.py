#!/usr/bin/env python3
"""Times hosts' starts on four cores each, until they are ready, and says where their processors' seconds went.

    benchmarks/starts.py FOLDER ROWS [--shape SHAPE] [--mbit N] [--rate N] [--hosts KIND,...] [--trace] START...

Run it from the root of the checkout to measure, which may be of an earlier release. With --prepare it only makes in the
folder what those starts need. A start is one of:
    fresh    from its disk, straight after it has written a checkpoint
    late     from its disk, just before the next is due
    cold     with an empty disk, just before the origin cuts a snapshot. With --mbit its link is capped, which needs root
    slice    the same for an eighth of the table
    rollout  as cold, at the commit of a rewrite. Its canary, which held the version before, is timed too
    hollow   Hollow's consumer, from a snapshot of the same rows on its disk
The kinds of host are sidecar, agent and embedded. They start side by side if there are cores for that.
Changes flow meanwhile. A host is ready only once it is current, and must then meet the origin's digest.
--trace adds, for each second of a start but the first, the megabytes that came over a capped link and the tenths of a core that were busy.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

import network
from agent import CHANGES_PER_BYTE, PORT, seconds_until
from refresh import call

FILL_RATE = 200_000
KINDS = ["sidecar", "agent", "embedded"]
STATES = {"fresh": "fresh", "late": "late", "cold": "aged", "slice": "aged", "rollout": "aged"}
THREADS = {"C. Compiler": "jit", "G1|GC": "gc", "tidemark-bulk": "bulk", "tidemark-stream": "table"}
# An origin cuts a snapshot when the log since its last is a sixteenth of that, and past a floor: see SnapshotCutter.
AGED_SHARE, LOG_SHARE, LOG_FLOOR_BYTES, LEAST_BYTES_A_CHANGE = 0.9, 1 / 16, 32 << 20, 32
JAVA = Path(os.environ["JAVA_HOME"], "bin")


@contextmanager
def running(words: str, log: Path) -> Iterator[int]:
    with log.open("wb") as out, subprocess.Popen(words.split(), stdout=out, stderr=out) as child:
        try:
            yield child.pid
        finally:
            child.kill()


def run(words: str) -> str:
    return subprocess.run(words.split(), check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def status(url: str) -> Any:
    with suppress(OSError):
        return json.loads(call(url + "/v1/status"))
    return {}


def size(folder: Path) -> int:
    return sum(file.stat().st_size for file in folder.rglob("*"))


def processor_seconds(pid: int) -> Counter[str]:
    """In hundredths. Threads that have ended count as other."""

    def ticks(stat: Path) -> tuple[str, int]:
        name, rest = stat.read_text().split("(", 1)[1].rsplit(")", 1)
        return name, int(rest.split()[11]) + int(rest.split()[12])

    spent: Counter[str] = Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            name, own = ticks(task / "stat")
            spent[next((kind for pattern, kind in THREADS.items() if re.match(pattern, name)), "other")] += own
    spent["other"] += ticks(Path(f"/proc/{pid}/stat"))[1] - spent.total()
    return spent


def in_words(spent: Counter[str]) -> str:
    return " ".join(f"{kind} {ticks / 100:.1f}" for kind, ticks in sorted(spent.items()))


@dataclass
class Host:
    pid: int
    url: str
    output: Path | None

    def progress(self) -> tuple[int, int]:
        """The bytes that have come over its capped link, and its processor time."""
        received = re.findall(r"eth0: *(\d+)", Path(f"/proc/{self.pid}/net/dev").read_text())
        return sum(map(int, received)), processor_seconds(self.pid).total()

    def status(self) -> Any:
        time.sleep(0.03)  # Asking more often would take the host's cores.
        if self.output is None:
            return status(self.url)
        lines = re.findall(r"^{.*}$", self.output.read_text(), re.MULTILINE)
        return json.loads(lines[-1]) if lines else {}


class Site:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args = args
        self.folder: Path = args.folder
        self.rows = f"--rows {args.rows} --shape {args.shape}"
        self.origin_at = "10.0.0.1" if args.mbit else "127.0.0.1"
        self.url = f"http://{self.origin_at}:{PORT + 1}"
        self.cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
        hosts = len(args.hosts) + ("rollout" in args.starts)
        self.lanes = 1 if args.prepare else max(1, min(hosts, (len(self.cores) - 1) // 4))

    def elsewhere(self, words: str) -> str:
        return f"taskset -c {','.join(self.cores[4 * self.lanes :] or self.cores)} {words}"

    def on_lane(self, lane: int, words: str) -> str:
        return f"taskset -c {','.join(self.cores[4 * (lane % self.lanes) :][:4])} {words}"

    @contextmanager
    def origin(self) -> Iterator[None]:
        words = f"bin/tidemark origin --name origin --dir {self.folder}/origin --insecure --wave-interval 1s"
        words += f" --listen {self.origin_at}:{PORT} --http {self.origin_at}:{PORT + 1}"
        with running(words if self.args.prepare else self.elsewhere(words), self.folder / "origin.log"):
            seconds_until(lambda: status(self.url).get("ready"))
            yield

    @contextmanager
    def host(self, kind: str, lane: int, table: str = "default") -> Iterator[Host]:
        name, at = f"host-{lane}", network.address(lane) if self.args.mbit else "127.0.0.1"
        folder, log, http = self.folder / name, self.folder / f"{name}.log", f"{at}:{PORT + 2 + lane}"
        with ExitStack() as stack:
            words = f"bin/tidemark subscriber --name {name} --dir {folder} --origin {self.url} --table {table}"
            words += f" --listen {at}:0 --http {http} --insecure"
            if kind == "agent":
                words += f" --share {stack.enter_context(tempfile.TemporaryDirectory(dir='/dev/shm'))}"
            elif kind == "embedded":
                words = f"{JAVA}/java --enable-native-access=ALL-UNNAMED -Xmx1g -cp out/cli/lib/*:{self.folder}"
                words += f" Embedded {self.url} {folder} {at}:0 {table}"
            if self.args.mbit:
                stack.enter_context(network.capped({name: self.args.mbit}))
                words = f"ip netns exec {name} {words}"
            pid = stack.enter_context(running(self.on_lane(lane, words), log))
            yield Host(pid, f"http://{http}", log if kind == "embedded" else None)

    def writes(self, rate: int, seconds: float) -> str:
        words = f"bin/rig writes --origin {self.url} {self.rows} --rate {rate} --per-write {rate // 1000}"
        return f"{words} --warm-up 0s --duration {1000 * seconds:.0f}ms --seed {time.time_ns() % 9999}"

    def fill(self, changes: float, host: Host | None = None) -> None:
        run(self.writes(FILL_RATE, changes / FILL_RATE))
        if host:
            ask = host.status
            seconds_until(lambda: ask().get("position") == status(self.url)["head"])
        time.sleep(1)  # The log is on its way to the disks.

    def copy(self, source: str, target: str) -> None:
        shutil.rmtree(self.folder / target, ignore_errors=True)
        shutil.copytree(self.folder / source, self.folder / target)

    def prepare(self) -> None:
        starts = set(self.args.starts)
        self.folder.mkdir(parents=True)
        run(f"{JAVA}/javac -proc:none -cp out/cli/lib/* -d {self.folder} {Path(__file__).parent}/starts/Embedded.java")
        with ThreadPoolExecutor() as beside, ExitStack() as files:
            table, others = files.enter_context(tempfile.TemporaryDirectory()) + "/table", []
            run(f"bin/rig table {table} {self.rows} --parts 16")
            if "hollow" in starts:
                others.append(beside.submit(run, f"bin/rig reads hollow-start {self.folder}/hollow --from {table}"))
            if "rollout" in starts:
                others.append(beside.submit(run, f"bin/rig table {self.folder}/next {self.rows} --churn 1 --rewrite"))
            with self.origin():
                run(f"bin/tidemark publish {table} --at 0 --origin {self.url}")
            if "hollow" not in starts:
                files.close()
            self.copy("origin", "origin-aged")
            if starts & {"fresh", "late"}:
                self.prepare_restarts()
            if starts & {"cold", "slice", "rollout"}:
                self.age()
            for other in others:
                other.result()

    def age(self) -> None:
        shutil.rmtree(self.folder / "origin", ignore_errors=True)
        own = (self.folder / "origin-aged").rename(self.folder / "origin")
        most = AGED_SHARE * max(LOG_SHARE * size(own / "chunks"), LOG_FLOOR_BYTES)
        with self.origin():
            self.fill(most / 200)
            head = status(self.url)["head"]
            self.fill(most / max(LEAST_BYTES_A_CHANGE, size(own / "log") / head) - head)
        own.rename(self.folder / "origin-aged")

    def prepare_restarts(self) -> None:
        own = self.folder / "host-0"
        checkpoint = own / "checkpoint"
        with self.origin(), self.host("sidecar", 0) as host:
            seconds_until(checkpoint.exists)
            downloaded, changes = checkpoint.read_bytes(), CHANGES_PER_BYTE * size(own / "chunks")
            self.fill(changes, host)
            while checkpoint.read_bytes() == downloaded and not list(own.glob("chunks/draft-*")):
                self.fill(max(changes / 40, 100_000), host)
            seconds_until(lambda: checkpoint.read_bytes() != downloaded)
            written = max(own.glob("chunks/*.chunks"), key=lambda file: file.stat().st_mtime).stat().st_size
            came_after = host.status()["position"]
            print(f"a checkpoint of {written / 1e6:.0f} MB came after {came_after} changes")
        self.copy("origin", "origin-fresh")
        self.copy("host-0", "host-fresh")
        with self.origin(), self.host("sidecar", 0) as host:
            seconds_until(lambda: host.status().get("ready"))
            self.fill(max(1.1 * changes, 0.85 * came_after), host)
        (self.folder / "origin").rename(self.folder / "origin-late")
        own.rename(self.folder / "host-late")

    def clear(self, lane: int) -> None:
        shutil.rmtree(self.folder / f"host-{lane}", ignore_errors=True)

    def report(self, what: str, host: Host, version: int, before: Any = None) -> str:
        spent = processor_seconds(host.pid) if before else Counter[str]()
        began, marks = time.monotonic(), list[tuple[int, int]]()

        def is_ready() -> object:
            if self.args.trace and time.monotonic() > began + 1 + len(marks):
                marks.append(host.progress())
            return (now := host.status()).get("ready") and now["version"] >= version

        seconds = seconds_until(is_ready)
        spent, ready = processor_seconds(host.pid) - spent, host.status()
        seconds_until(lambda: host.status()["verified_position"] >= ready["position"])
        megabytes = (ready["bulk_bytes_received"] - (before["bulk_bytes_received"] if before else 0)) / 1e6
        trace = "".join(f" {(b[0] - a[0]) / 1e6:.0f}/{(b[1] - a[1]) / 10:.0f}" for a, b in pairwise(marks))
        state = f"v{ready['version']} at {ready['position']}"
        return f"{what} {seconds:.2f} s, {state}, {megabytes:.0f} MB: {in_words(spent)}{trace and ';'}{trace}"

    def start(self, start: str, kind: str, lane: int) -> str:
        with self.host(kind, lane, "default:0/8" if start == "slice" else "default") as host:
            return self.report(f"{start} {kind}", host, 1)

    def start_all(self, start: str) -> None:
        kinds: list[str] = self.args.hosts
        for first in range(0, len(kinds), self.lanes):
            some = kinds[first : first + self.lanes]
            for lane in range(len(some)):
                self.clear(lane)
                if start in ("fresh", "late"):
                    self.copy(f"host-{start}", f"host-{lane}")
            os.sync()
            with ThreadPoolExecutor() as lanes:
                print(*lanes.map(lambda lane: self.start(start, some[lane], lane), range(len(some))), sep="\n")

    def roll_out(self) -> None:
        lane = len(self.args.hosts)
        self.clear(lane)
        with self.host("sidecar", lane) as canary, ThreadPoolExecutor() as beside:
            seconds_until(lambda: canary.status().get("ready"))
            before = canary.status()
            cut = json.loads(run(f"bin/tidemark cut --json --origin {self.url}"))["position"]
            run(self.elsewhere(f"bin/tidemark publish {self.folder}/next --at {cut} --force --origin {self.url}"))
            rewrite = beside.submit(self.report, "its canary", canary, 2, before)
            self.start_all("rollout")
            print(rewrite.result())

    def measure(self, start: str) -> None:
        if start == "hollow":
            began = time.monotonic()
            said = run(self.on_lane(0, f"bin/rig reads hollow-start {self.folder}/hollow"))
            print(f"hollow {time.monotonic() - began:.2f} s: {said}")
            return
        self.copy(f"origin-{STATES[start]}", "origin")
        with self.origin(), running(self.elsewhere(self.writes(self.args.rate, 900)), self.folder / "writes.log"):
            head = status(self.url)["head"]
            seconds_until(lambda: status(self.url)["head"] > head)
            self.roll_out() if start == "rollout" else self.start_all(start)
        if self.args.mbit:
            megabytes = size(self.folder / "origin-aged/chunks") / 1e6
            print(f"the snapshot is {megabytes:.0f} MB, or {8 * megabytes / self.args.mbit:.1f} s of the link")


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("rows", type=int)
    parser.add_argument("starts", nargs="+", choices=[*STATES, "hollow"])
    parser.add_argument("--prepare", action="store_true")
    parser.add_argument("--trace", action="store_true")
    parser.add_argument("--shape", default="SEGMENTS")
    parser.add_argument("--hosts", type=lambda kinds: kinds.split(","), default=KINDS)
    parser.add_argument("--mbit", type=int, default=0)
    parser.add_argument("--rate", type=int, default=2000)
    args = parser.parse_intermixed_args()
    run("bin/tidemark --version")
    if args.mbit:
        network.isolate()
        for lane in range(len(args.hosts) + 1):
            network.add_host(f"host-{lane}", lane)
    site = Site(args)
    if args.prepare:
        site.prepare()
    else:
        for start in args.starts:
            site.measure(start)


if __name__ == "__main__":
    main()
