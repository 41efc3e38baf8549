#!/usr/bin/env python3
"""Builds, rolls back, backs up and restores over a long log, on one origin, through the commands alone.

Run it from the checkout that is to be measured, which may be of an earlier release:
    benchmarks/long_log.py billion [--changes N] [--rows N]
    benchmarks/long_log.py costs [--changes N] [--rows N] [--origin-cores N] [--tables FOLDER]
`billion` logs a billion small changes, and compares every row with its arithmetic after each step.
`costs` gives wall and processor seconds for the rig's rows of 1 KB and its changes, and checks a counter.
"""

import argparse
import contextlib
import json
import os
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

FIRST_PORT = int(os.environ.get("PORT_BASE", "21000"))
PORTS = {name: FIRST_PORT + 2 * i for i, name in enumerate(["origin", "host"])}
WRITE = 2000  # Changes in each of Flood's writes.
PROGRESS = 50_000  # Writes between two lines of output.
GO = "--force --one-wave --wait"


def url(name: str) -> str:
    return f"http://127.0.0.1:{PORTS[name] + 1}"


def fetch(name: str, path: str, body: object = None) -> Any:
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url(name) + path, data, {"Content-Type": "application/json"})
    return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60)


class Site:
    def __init__(self, work: Path, origin_cores: int) -> None:
        self.work = work
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        cores = sorted(os.sched_getaffinity(0))
        self.origin_cores = cores[-origin_cores:]
        os.sched_setaffinity(0, cores[:-origin_cores] or cores)

    def start(self, name: str, flags: str = "") -> None:
        pin = f"taskset -c {','.join(map(str, self.origin_cores))} "
        words = pin + "bin/tidemark origin" if name == "origin" else f"bin/tidemark subscriber --origin {url('origin')}"
        words += f" --name {name} --dir {self.work / name} --listen 127.0.0.1:{PORTS[name]} --http {url(name)[7:]}"
        with (self.work / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen([*words.split(), *flags.split()], stdout=log, stderr=log)
        while self.processes[name].poll() is None:
            with contextlib.suppress(OSError):
                fetch(name, "/v1/status" if flags else "/readyz")
                return
            time.sleep(0.1)
        raise RuntimeError(f"{name} has stopped")

    def stop(self, name: str) -> None:
        process = self.processes.pop(name)
        process.terminate()
        process.wait()

    def run(self, words: str) -> str:
        command = ["bin/tidemark", *words.split(), "--origin", url("origin")]
        done = subprocess.run(command, capture_output=True, text=True)
        if done.returncode != 0:
            raise RuntimeError(f"{words}: {done.stdout} {done.stderr[-2000:]}")
        return done.stdout

    def processor_seconds(self) -> tuple[float, float]:
        stat = Path(f"/proc/{self.processes['origin'].pid}/stat").read_text().split()
        commands = resource.getrusage(resource.RUSAGE_CHILDREN)
        return (int(stat[13]) + int(stat[14])) / 100, commands.ru_utime + commands.ru_stime

    def timed(self, name: str, words: str, version: int = 0) -> None:
        """Until the command ends, and the origin reads this version."""
        start, before = time.monotonic(), self.processor_seconds()
        self.run(words)
        while version and self.read("writes").get("version") != version:
            time.sleep(0.05)
        origin, command = (now - was for now, was in zip(self.processor_seconds(), before, strict=True))
        print(f"{name}: {time.monotonic() - start:.1f} s, CPU {origin:.1f} + {command:.1f} s", flush=True)

    def read(self, key: str) -> Any:
        with contextlib.suppress(OSError):
            return json.load(fetch("origin", "/v1/read", {"keys": [key]}))
        return {}

    def flood(self, kind: str, rows: int, first: int, end: int) -> None:
        start = time.monotonic()
        java = f"{os.environ['JAVA_HOME']}/bin/java @conf/jvm/all -XX:+UseParallelGC -Xmx1g -cp out/rig/lib/*"
        source = Path(__file__).with_suffix("") / "Flood.java"
        subprocess.run(f"{java} {source} {url('origin')} {kind} {rows} {first} {end}".split(), check=True)
        status = json.load(fetch("origin", "/v1/status"))
        took = time.monotonic() - start
        print(f"flood: {took:.0f} s, to {status['head']:,} changes in {status['log_bytes']:,} bytes", flush=True)

    def restart(self) -> None:
        """That drops the version before from memory, as an hour would."""
        self.stop("origin")
        self.start("origin")


def billion(site: Site, rows: int, changes: int) -> None:
    rounds = -(-changes // (20 * rows))

    def table(name: str, seen: int) -> Path:
        path = site.work / f"{name}.jsonl"
        tags = ({"build": name, "seen": str(seen + row)} for row in range(rows))
        path.write_text("".join(json.dumps({"key": f"u{row}", "tags": own}) + "\n" for row, own in enumerate(tags)))
        return path

    def check(build: str, seen: int, done: int = rounds) -> None:
        lines = fetch("host", "/v1/dump").read().splitlines()[1:]
        last = {"build": build, "round": str(done - 1)}
        wanted = {f"u{row}": last | {"seen": str(seen + row + 19 * done)} for row in range(rows)}
        if {row["key"]: row["tags"] for row in map(json.loads, lines)} != wanted:
            raise AssertionError(f"the host's rows are not those of the {build} build: {lines[:2]}")
        print(f"  the host's {rows:,} rows are right", flush=True)

    site.start("origin")
    site.run(f"publish {table('first', 1_000_000)} --at 0 {GO}")
    site.run(f"publish {table('second', 2_000_000)} --at 0 {GO}")
    site.run("cut")
    site.restart()
    writes = rounds * rows // 100
    for first in range(0, writes, PROGRESS):
        site.flood("rounds", rows, first, min(writes, first + PROGRESS))
    site.restart()
    site.start("host")
    check("second", 2_000_000)
    site.timed("a rollback", "rollback --one-wave --wait")
    check("first", 1_000_000)
    site.timed("a build from the cut", f"publish {table('third', 3_000_000)} --at 0 {GO}")
    check("third", 3_000_000)
    site.timed("a backup", f"backup --to {site.work / 'backup'}")
    for name in ("host", "origin"):
        site.stop(name)
        shutil.rmtree(site.work / name)
    site.start("origin", "--await-restore")
    site.timed("a restore", f"restore --from {site.work / 'backup'}")
    site.flood("rounds", rows, writes, writes + rows // 100)
    site.start("host")
    check("third", 3_000_000, rounds + 1)


def costs(site: Site, rows: int, changes: int, tables: Path) -> None:
    old, new, one = tables / f"old-{rows}", tables / f"new-{rows}", site.work / "one.jsonl"
    for folder, flags in ((old, ""), (new, "--churn 1 --rewrite")):
        if not folder.exists():
            subprocess.run(f"bin/rig table {folder} --rows {rows} {flags}".split(), check=True)
    site.start("origin")
    site.timed("a first build", f"publish {old} --at 0 {GO}", 1)
    site.timed("a rewrite", f"publish {new} --at 0 {GO}", 2)
    if not changes:
        return
    site.restart()
    site.flood("rig", rows, 0, 4)
    cut = json.loads(site.run("cut --json"))["position"]
    site.flood("rig", rows, 4, 4 + changes // WRITE)
    await_rest(site)
    with (new / "part-0.jsonl").open() as part:
        key = [json.loads(part.readline())["key"] for _ in range(1000)][-1]
    one.write_text(json.dumps({"key": key, "tags": {"score": "1"}}) + "\n")
    site.timed("one row from the cut, as a dry run", f"publish {one} --changed-only --at {cut} --dry-run")
    site.timed("a rewrite from the cut, as a dry run", f"publish {old} --at {cut} --force --dry-run")
    site.timed("a rollback", "rollback --one-wave --wait", 3)
    if site.read("writes")["rows"] != [{"seen": str(4 + changes // WRITE)}]:
        raise AssertionError("the counter is wrong")


def await_rest(site: Site) -> None:
    """The flood brought hours of log in seconds, so the origin gets up to a minute for what those would allow."""
    start, first = time.monotonic(), site.processor_seconds()[0]
    before = first - 1
    while (now := site.processor_seconds()[0]) - before > 0.9 and time.monotonic() < start + 60:
        before = now
        time.sleep(2)
    print(f"at rest after {time.monotonic() - start:.0f} s, CPU {now - first:.1f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("story", choices=["billion", "costs"])
    parser.add_argument("--rows", type=int, help="for `billion`, a multiple of 400")
    parser.add_argument("--changes", type=int)
    parser.add_argument("--origin-cores", type=int, default=8, help="all else runs on the rest, if there are any")
    parser.add_argument("--tables", type=Path, help="keeps the generated tables between runs")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    subprocess.run(["bin/rig", "--version"], check=True, capture_output=True)
    with tempfile.TemporaryDirectory(prefix="long-log-") as work:
        site = Site(Path(work), options.origin_cores)
        try:
            if options.story == "billion":
                billion(site, options.rows or 100_000, options.changes or 1_010_000_000)
            else:
                changes = 16_000_000 if options.changes is None else options.changes
                costs(site, options.rows or 2_000_000, changes, options.tables or Path(work))
        finally:
            for process in site.processes.values():
                process.kill()
                process.wait()
            Path("out/long-log").mkdir(parents=True, exist_ok=True)
            for log in Path(work).glob("*.log"):
                shutil.copy(log, "out/long-log")


if __name__ == "__main__":
    main()
