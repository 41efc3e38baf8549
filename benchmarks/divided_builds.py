#!/usr/bin/env python3
"""Times a first build, a rewrite and a rollback of one table, on table servers or with none on one large origin.

Usage: benchmarks/divided_builds.py [--servers N] [--cores-each N] [--rows N] [--uploaders N] [--host] [--rate N]
Each server has cores of its own, from the last down, if there are enough. All else runs on --other-cores.
With `--servers 0`, one origin has --cores-each. A counter that is written during each build checks its seam.
"""

import argparse
import contextlib
import itertools
import json
import os
import re
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path
from typing import Any

from processor import Threads

FIRST_PORT = int(os.environ.get("PORT_BASE", "21000"))
FILES = 24


class Site:
    def __init__(self, work: Path) -> None:
        self.work = work
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.urls: dict[str, str] = {}
        self.counted = 0
        self.slowest = 0.0
        self.profiles = False

    def start(self, role: str, name: str, cores: list[int], flags: str = "") -> None:
        port = FIRST_PORT + 2 * len(self.urls)
        url = self.urls.setdefault(name, f"http://127.0.0.1:{port + 1}")
        words = f"taskset -c {','.join(map(str, cores))} bin/tidemark {role} --name {name} --dir {self.work / name}"
        words += f" --listen 127.0.0.1:{int(url.split(':')[2]) - 1} --http {url[7:]} {flags}"
        words += "" if role == "origin" else f" --origin {self.urls['origin']}"
        with (self.work / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(words.split(), stdout=log, stderr=log)

    def fetch(self, name: str, path: str, body: object = None) -> Any:
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.urls[name] + path, data, {"Content-Type": "application/json"})
        with contextlib.suppress(OSError):
            return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60))
        return {}

    def command(self, words: str) -> "subprocess.Popen[str]":
        line = f"bin/tidemark {words} --origin {self.urls['origin']}"
        return subprocess.Popen(line.split(), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def run(self, *commands: str) -> list[str]:
        running = [self.command(words) for words in commands]
        said = [process.communicate() for process in running]
        if any(process.returncode for process in running):
            raise RuntimeError(f"{commands[0]}: {[err[-600:] for _, err in said]}")
        if again := re.findall("starting again.*", said[0][1]):
            print(f"  {again}")
        return [out for out, _ in said]

    def processor_seconds(self) -> list[float]:
        """The origin's, all servers', and the finished commands'."""

        def of(prefix: str) -> float:
            own = [process for name, process in self.processes.items() if name.startswith(prefix)]
            return sum(sum(map(int, Path(f"/proc/{one.pid}/stat").read_text().split()[13:15])) for one in own) / 100

        commands = resource.getrusage(resource.RUSAGE_CHILDREN)
        return [of("origin"), of("server"), commands.ru_utime + commands.ru_stime]

    def host_megabytes(self) -> int:
        files = list((self.work / "host").rglob("*.chunks"))
        with contextlib.suppress(OSError):
            return sum(file.stat().st_size for file in files) // 10**6
        return 0

    def count_once(self) -> bool:
        change = {"op": "increment", "key": "writes", "name": "seen", "by": 1, "offset": self.counted + 1}
        write = {"source": "counter", "after": self.counted, "through": self.counted + 1, "changes": [change]}
        start = time.monotonic()
        saved = "last" in self.fetch("origin", "/v1/changes?table=t", write)
        self.counted += saved
        self.slowest = max(self.slowest, time.monotonic() - start)
        return saved

    def count_until(self, done: threading.Event) -> None:
        self.slowest = 0
        while not done.wait(0.05):
            self.count_once()

    def profile_until(self, done: threading.Event) -> None:
        """Prints how many cores the builders kept busy in each second, and their busiest threads."""
        names = [name for name in self.processes if name.startswith("server")] or ["origin"]
        threads, totals = Threads([self.processes[name].pid for name in names]), [0]
        while not done.wait(1):
            totals.append(threads.read().total())
        print(" ", *(f"{(now - was) / 1e9:.0f}" for was, now in itertools.pairwise(totals)), end=": ")
        print(*(f"{name} {nanos / 1e9:.0f}" for name, nanos in threads.read().most_common(7)), sep=", ")

    def timed(self, name: str, version: int, commands: list[str]) -> None:
        start, before, had = time.monotonic(), self.processor_seconds(), self.host_megabytes()
        done = threading.Event()
        jobs = [self.count_until, *[self.profile_until] * self.profiles]
        helpers = [threading.Thread(target=job, args=(done,)) for job in jobs]
        for helper in helpers:
            helper.start()
        try:
            self.run(*commands)
        finally:
            done.set()
            for helper in helpers:
                helper.join()
        took, early = time.monotonic() - start, self.host_megabytes() - had
        spent = " + ".join(f"{now - was:.0f}" for now, was in zip(self.processor_seconds(), before, strict=True))
        while (read := self.fetch("origin", "/v1/read?table=t", {"keys": ["writes"]})).get("version") != version:
            time.sleep(0.1)
        if read["rows"] != [{"seen": str(self.counted)}]:
            raise AssertionError(f"{self.counted} increments gave {read['rows']}")
        print(f"{name}: accepted {took:.1f} s{self.steps(version)}, read {time.monotonic() - start:.1f}", end="")
        print(
            f"; CPU {spent}; slowest write {self.slowest:.2f}"
            + (f"; the host had {early} MB" if "host" in self.urls else ""),
            flush=True,
        )

    def steps(self, version: int) -> str:
        found = re.search(rf"publish done: version {version} .*; (.*)", (self.work / "origin.log").read_text())
        steps = {step: int(ms) / 1000 for step, ms in re.findall(r"(\w[\w ]+) (\d+) ms", found[1] if found else "")}
        upload, copy = steps.pop("uploading", 0) + steps.pop("starting", 0), steps.pop("copying it to a majority", 0)
        load = steps.pop("loading it at this origin", 0) + steps.pop("loading it at the leader", 0)
        return f" (upload {upload:.1f}, build {sum(steps.values()):.1f}, copy {copy:.1f}, load {load:.1f})" * bool(
            found
        )


def measure(site: Site, options: argparse.Namespace) -> None:
    tables = [(options.tables or site.work) / f"{kind}-{options.shape}-{options.rows}" for kind in ("old", "new")]
    for folder, flags in zip(tables, ("", "--churn 1 --rewrite"), strict=True):
        if not folder.exists():
            words = f"bin/rig table {folder} --rows {options.rows} --parts {FILES} --shape {options.shape} {flags}"
            subprocess.run(words.split(), check=True, capture_output=True)
    cores = sorted(os.sched_getaffinity(0))
    others, spare = cores[: options.other_cores], cores[options.other_cores :] or cores
    own = [
        [spare[-1 - (i * options.cores_each + j) % len(spare)] for j in range(options.cores_each)] for i in range(64)
    ]
    os.sched_setaffinity(0, others)
    site.start("origin", "origin", others if options.servers else own[0])
    for i in range(options.servers):
        site.start("table-server", f"server-{i}", own[i])
    for name in list(site.urls):
        while not site.fetch(name, "/readyz"):
            time.sleep(0.1)
    while site.command("table create t" + " --placed" * bool(options.servers)).wait():
        time.sleep(0.5)  # Placing needs a feature, which takes a moment to come.
    if options.host:
        site.start("relay", "relay", others)
        site.start("subscriber", "host", others, "--table t")
    while not site.count_once():
        time.sleep(0.1)
    load = f"bin/rig writes --table t --rate {options.rate} --duration 1h --origin {site.urls['origin']}"
    for version, name in enumerate(["first", *["rewrite"] * options.rewrites], 1):
        folder = tables[1 - version % 2]
        files, count = sorted(map(str, folder.glob("*.jsonl"))), options.uploaders
        common = (
            f"--table t --at 0 --id {name}-{version} --one-wave --expect-rows {options.rows} --force=older,size,content"
        )
        parts = [f"publish {' '.join(files[i::count])} --part {i + 1}/{count} {common}" for i in range(count)]
        site.timed(name, version, parts)
        if options.rate and version == 1:
            site.processes["writes"] = subprocess.Popen(load.split(), stdout=subprocess.DEVNULL)
    site.timed("rollback", options.rewrites + 2, ["rollback --table t --one-wave"])
    peak = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{site.processes['origin'].pid}/status").read_text())[0]
    disk = sum(file.stat().st_size for file in (site.work / "origin").rglob("*.chunks"))
    status = site.fetch("origin", "/v1/status?table=t")
    moved = status["bulk_bytes_sent"] + status["bulk_bytes_received"]
    print(f"the origin: {int(peak) // 1000} MB of memory, {disk // 10**6} of chunks, {moved // 10**6} moved")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--cores-each", type=int, default=2)
    parser.add_argument("--other-cores", type=int, default=8)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--shape", default="SEGMENTS")
    parser.add_argument("--uploaders", type=int, default=2)
    parser.add_argument("--rewrites", type=int, default=1, help="the later ones find the servers' code compiled")
    parser.add_argument("--threads", action="store_true", help="shows where the builders' processor time went")
    parser.add_argument("--rate", type=int, default=0, help="changes a second during the rewrite and the rollback")
    parser.add_argument("--host", action="store_true", help="adds a relay and a host")
    parser.add_argument("--tables", type=Path, help="keeps the generated tables between runs")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    subprocess.run(["bin/rig", "--version"], check=True, capture_output=True)
    with tempfile.TemporaryDirectory(prefix="divided-builds-") as work:
        site = Site(Path(work))
        site.profiles = options.threads
        try:
            measure(site, options)
        finally:
            for process in site.processes.values():
                process.kill()
                process.wait()
            Path("out/divided-builds").mkdir(parents=True, exist_ok=True)
            for log in Path(work).glob("*.log"):
                shutil.copy(log, "out/divided-builds")


if __name__ == "__main__":
    main()
