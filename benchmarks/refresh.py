#!/usr/bin/env python3
"""Times builds and rollbacks on three origins, a relay and four subscribers, through the commands alone.

Run it from the checkout that is to be measured, which may be of an earlier release:
    benchmarks/refresh.py ROWS [SHAPE [STEP...]]
A step is changed:PERCENT, files:PERCENT, rewrite, rollback, newcomer or restart. 2,000 changes a second flow throughout.
Each time runs from the command's start until every subscriber serves the version, whose digest each has checked.
"""

import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path
from typing import Any

STEPS = ["changed:1", "files:1", "files:10", "rollback", "newcomer", "restart", "rewrite", "rollback"]
ORIGINS = ["origin-1", "origin-2", "origin-3"]
FIRST_PORT = int(os.environ.get("PORT_BASE", "21000"))
# Stands for the hours of a job, in which the origins may prepare for its build.
JOB_SECONDS_PER_ROW = 4e-6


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
    def __init__(self, work: Path, rows: int, shape: str) -> None:
        self.work, self.rows, self.shape = work, rows, shape
        self.names = list(ORIGINS)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.urls = ",".join(self.url(origin) for origin in ORIGINS)
        self.nights = 0

    def address(self, name: str, offset: int = 0) -> str:
        return f"127.0.0.1:{FIRST_PORT + 2 * self.names.index(name) + offset}"

    def url(self, name: str) -> str:
        return "http://" + self.address(name, 1)

    def start(self, role: str, name: str, *flags: str) -> None:
        if name not in self.names:
            self.names.append(name)
        peers = ",".join(f"{origin}={self.address(origin)}" for origin in ORIGINS)
        words = f"bin/tidemark {role} --name {name} --dir {self.work / name} --listen {self.address(name)}"
        words += f" --http {self.address(name, 1)} " + (
            f"--peers {peers}" if role == "origin" else f"--origin {self.urls}"
        )
        with (self.work / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen([*words.split(), *flags], stdout=log, stderr=log)

    def kill(self, names: list[str]) -> None:
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes[name].wait()

    def run(self, words: str) -> None:
        done = subprocess.run(["bin/tidemark", *words.split(), "--origin", self.urls], capture_output=True, text=True)
        if done.returncode != 0:
            raise RuntimeError(done.stderr)

    def sent_bytes(self) -> int:
        return sum(json.loads(retry(self.url(origin) + "/v1/status"))["bulk_bytes_sent"] for origin in ORIGINS)

    def timed(self, words: str) -> str:
        os.sync()
        sent, start = self.sent_bytes(), time.monotonic()
        self.run(words + " --one-wave --wait")
        return f"{time.monotonic() - start:.1f} s, origins sent {(self.sent_bytes() - sent) / 1e6:.1f} MB"

    def generate(self, flags: str) -> Path:
        folder = self.work / "table"
        subprocess.run(f"bin/rig table {folder} --rows {self.rows} --shape {self.shape} {flags}".split(), check=True)
        return folder

    def write(self, keys: list[str]) -> None:
        draw, start = random.Random(1), time.monotonic()
        for seq in range(1, sys.maxsize):
            busy = (keys[int(len(keys) * draw.random() ** 4)] for _ in range(40))
            changes = [{"op": "increment", "key": key, "name": "bids", "by": 1} for key in busy]
            retry(self.url(ORIGINS[0]) + "/v1/changes", {"writer": "load", "seq": seq, "changes": changes})
            time.sleep(max(0, start + seq / 50 - time.monotonic()))

    def first(self) -> str:
        table = self.generate("")
        subprocess.run(["bin/tidemark", "--version"], check=True, capture_output=True)
        for origin in ORIGINS:
            self.start("origin", origin)
        self.start("relay", "relay")
        retry(self.url("relay") + "/readyz")
        for number in range(4):
            self.start("subscriber", f"bidder-{number}")
        with (table / "part-0.jsonl").open() as part:
            keys = [line.split('"', 4)[3] for line in part]
        threading.Thread(target=self.write, args=(keys,), daemon=True).start()
        time.sleep(5)
        return self.timed(f"publish {table} --at 0")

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
        if kind == "rewrite":
            table = self.generate("--churn 1 --rewrite")
            head = json.loads(retry(self.url(ORIGINS[0]) + "/v1/status"))["head"]
            return self.timed(f"publish {table} --at {head}")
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
        seconds = time.monotonic() - start
        time.sleep(8 if kind == "restart" else 1)
        return f"{seconds:.1f} s"


def main() -> None:
    with tempfile.TemporaryDirectory(prefix="refresh-") as work:
        fleet = Fleet(Path(work), int(sys.argv[1]), sys.argv[2] if len(sys.argv) > 2 else "SEGMENTS")
        try:
            print("first:", fleet.first(), flush=True)
            for name in fleet.names:
                retry(fleet.url(name) + "/readyz")
            for step in sys.argv[3:] or STEPS:
                print(f"{step}:", fleet.step(step), flush=True)
        finally:
            fleet.kill(list(fleet.processes))
            Path("out/refresh").mkdir(parents=True, exist_ok=True)
            for log in Path(work).glob("*.log"):
                shutil.copy(log, "out/refresh")


if __name__ == "__main__":
    main()
