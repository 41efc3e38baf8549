#!/usr/bin/env python3
"""Measures a host with ten tables and a tenth of the large ones, at 20,000 changes a second with TLS, and a relay of such hosts.

Run it from the checkout that is to be measured, which with --crowd 0 may be of an earlier release:
    benchmarks/harder_host.py [--rows N] [--warm-up SECONDS] [--seconds SECONDS] [--crowd HOSTS]
One host holds all of the table `caps`, and another a tenth of it. Their processor time leaves out the compilers' threads, which
rest in an old process. The crowd then joins one relay. It fails unless both hosts are live, and have matched the origins' digests.
"""

import argparse
import contextlib
import json
import os
import re
import ssl
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

from processor import Meter

FIRST_PORT = int(os.environ.get("PORT_BASE", "21000"))
ORIGINS, RELAYS = [f"origin-{i}" for i in range(3)], [f"relay-{i}" for i in range(3)]
TABLES = ["users", "ids", "caps", "campaigns", *(f"idle-{i}" for i in range(1, 7))]
HOSTS = {"caps-whole": 2, "caps-sliced": 3}  # How many of the tables it holds a tenth of.
PORTS = {name: FIRST_PORT + 2 * i for i, name in enumerate([*ORIGINS, *RELAYS, *HOSTS])}
URLS = ",".join(f"https://127.0.0.1:{PORTS[name] + 1}" for name in ORIGINS)


class Fleet:
    def __init__(self, work: Path) -> None:
        self.work, self.driver = work, work / "pki/driver"
        self.processes: dict[str, subprocess.Popen[str]] = {}
        self.checkout = Path.cwd()
        self.meters: dict[str, Meter] = {}

    def start(self, role: str, name: str, zone: int, flags: str) -> None:
        words = f"{self.checkout}/bin/tidemark {role} --name {name} --zone z{zone} --dir {self.work / name} {flags}"
        words += f" --listen 127.0.0.1:{PORTS[name]} --http 127.0.0.1:{PORTS[name] + 1}"
        words += f" --credentials {self.work}/pki/{role}"
        with (self.work / f"{name}.log").open("w") as log:
            self.processes[name] = subprocess.Popen(words.split(), stdout=log, stderr=log, text=True)

    def java(self, program: str, heap: str, *words: object, folder: str = "harder_host") -> "subprocess.Popen[str]":
        source = Path(__file__).parent / folder / f"{program}.java"
        java = [f"{os.environ['JAVA_HOME']}/bin/java", "@conf/jvm/all", "-XX:+UseZGC", f"-Xmx{heap}"]
        command = [*java, "-cp", "out/rig/lib/*", source, URLS, *words]
        with (self.work / f"{program}.log").open("w") as log:
            started = subprocess.Popen([*map(str, command)], stdout=subprocess.PIPE, stderr=log, text=True)
        self.processes[program] = started
        return started

    def status(self, name: str, table: str) -> Any:
        return self.get(name, f"/v1/status?table={table}")

    def get(self, name: str, target: str) -> Any:
        context = ssl.create_default_context(cafile=self.driver / "ca.crt")
        context.load_cert_chain(self.driver / "tls.crt", self.driver / "tls.key")
        context.check_hostname = False
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(0, context))
        return json.load(opener.open(f"https://127.0.0.1:{PORTS[name] + 1}{target}"))

    def await_ready(self, name: str) -> None:
        for _ in range(600):
            with contextlib.suppress(OSError):
                if self.status(name, "default")["ready"]:
                    return
            time.sleep(0.2)
        raise TimeoutError(name)

    def usage(self, name: str) -> list[float]:
        """The time, processor seconds without the compilers, bytes received and bytes sent."""
        pid = self.processes[name].pid
        seconds, _ = self.meters.setdefault(name, Meter(pid)).read()
        sockets = subprocess.run(["ss", "-HOtinp"], capture_output=True, text=True, check=True).stdout
        own = " ".join(line for line in sockets.splitlines() if f"pid={pid}," in line)
        moved = [sum(map(int, re.findall(rf"bytes_{way}:(\d+)", own))) for way in ("received", "sent")]
        return [time.monotonic(), seconds, *moved]

    def rates(self, names: list[str], seconds: int) -> dict[str, list[float]]:
        before = {name: self.usage(name) for name in names}
        for _ in range(2 * seconds):
            time.sleep(0.5)
            for name in names:
                self.meters[name].read()
        spent = {name: [now - was for now, was in zip(self.usage(name), before[name])] for name in names}
        return {name: [each / took for each in rest] for name, (took, *rest) in spent.items()}


def line_of(process: "subprocess.Popen[str]") -> str:
    assert process.stdout and (line := process.stdout.readline()), f"{process.args!r} has failed"
    return line


def start_cluster(fleet: Fleet) -> None:
    roles = "origin relay subscriber driver=read+write+admin"
    subprocess.run(
        f"bin/tidemark credentials --shared --out {fleet.work}/pki {roles}".split(),
        check=True,
        stdout=subprocess.DEVNULL,
    )
    peers = ",".join(f"{name}=127.0.0.1:{PORTS[name]}" for name in ORIGINS)
    for zone, name in enumerate(ORIGINS):
        fleet.start("origin", name, zone, f"--peers {peers}")
    for name in ORIGINS:
        fleet.await_ready(name)
    create = f"bin/tidemark table create --no-builds --origin {URLS} --credentials {fleet.driver}"
    for creating in [subprocess.Popen([*create.split(), table], stdout=subprocess.DEVNULL) for table in TABLES]:
        assert creating.wait() == 0


def measure(fleet: Fleet, flags: argparse.Namespace) -> None:
    start_cluster(fleet)
    for zone, name in enumerate(RELAYS):
        fleet.start("relay", name, zone, f"--origin {URLS}")
    for name, sliced in HOSTS.items():
        tables = ",".join(f"{table}:3/10" if i < sliced else table for i, table in enumerate(TABLES))
        fleet.start("subscriber", name, 1, f"--origin {URLS} --table {tables}")
    line_of(fleet.java("Traffic", "2g", fleet.driver, flags.rows, 20_000))
    time.sleep(flags.warm_up)

    head, began = fleet.status(ORIGINS[0], "users")["head"], time.monotonic()
    rates = fleet.rates([*HOSTS, *ORIGINS], flags.seconds)
    saved = fleet.status(ORIGINS[0], "users")["head"] - head
    print(f"users took {saved / (time.monotonic() - began):.0f} changes/s")
    print("origins:", *(f"{100 * rates[name][0]:.0f}%" for name in ORIGINS))
    for name in HOSTS:
        print(f"{name}: {rates[name][1] / 1000:.0f} KB/s, {100 * rates[name][0]:.1f}% of a core", flush=True)
    require_sound(fleet)
    if flags.crowd:
        crowd = fleet.java("Crowd", "4g", fleet.work / "pki/subscriber", fleet.work, flags.crowd, 10, *TABLES)
        line_of(crowd)
        cores, _, sent = fleet.rates(RELAYS[:1], 9)[RELAYS[0]]
        print(f"relay-0: {sent * 8 / 1e6:.0f} Mbit/s, {100 * cores:.0f}% of a core; {line_of(crowd)}", end="")
        reasons = re.findall(r"primary .* at position \d+: (.*)", (fleet.work / "Crowd.log").read_text())
        print("why the crowd chose or dropped a primary:", dict(Counter(reasons).most_common(5)))


def require_sound(fleet: Fleet) -> None:
    for name in HOSTS:
        for table in TABLES:
            status = fleet.status(name, table)
            assert status["state"] == "live" and status["verified_position"] is not None, status


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for flag, default in {"--rows": 200_000, "--warm-up": 120, "--seconds": 60, "--crowd": 400}.items():
        parser.add_argument(flag, type=int, default=default)
    run(measure, parser.parse_args())


def run(measure: Callable[[Fleet, argparse.Namespace], None], flags: argparse.Namespace) -> None:
    subprocess.run(["bin/rig", "--help"], check=True, stdout=subprocess.DEVNULL)
    with tempfile.TemporaryDirectory() as work:
        fleet = Fleet(Path(work))
        try:
            measure(fleet, flags)
        except BaseException:
            for log in fleet.work.glob("*.log"):
                print(log.name, *log.read_text().splitlines()[-3:], sep="\n  ")
            raise
        finally:
            for process in fleet.processes.values():
                process.kill()
                process.wait()


if __name__ == "__main__":
    main()
