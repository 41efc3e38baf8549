#!/usr/bin/env python3
"""Kills every relay of a crowd of hosts with ten tables each, and shows what that does to the origins' writes and leader.

    benchmarks/lost_relays.py [--hosts N] [--rate CHANGES] [--mbit N] [--origin-cores N] [--outage SECONDS] [--keep FOLDER]
Run it as root, from the checkout that is to be measured. It makes a network of its own, in which each of three origins may send
--mbit. Once warm, each is confined to --origin-cores, unless that is 0, and all else has the rest. Times are the worst of each
second, in milliseconds. The defaults suit four cores, with links so narrow that the origins still lose their leader. If hosts are
stale at rest, the machine is too small for them. See journal/losing-every-relay.md.
"""

import argparse
import contextlib
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

from harder_host import TABLES, line_of

HOSTS_A_RELAY = 250
HUB = "198.18.0.254"
ORIGINS = {f"origin-{i}": f"198.18.0.{i + 1}" for i in range(3)}
URLS = ",".join(f"https://{address}:7001" for address in ORIGINS.values())


def run(command: str) -> None:
    subprocess.run(command.split(), check=True, stdout=subprocess.DEVNULL)


class Fleet:
    def __init__(self, work: Path) -> None:
        self.work = work
        self.processes: dict[str, subprocess.Popen[str]] = {}
        self.lines: dict[str, list[list[int]]] = {}

    def start(self, name: str, command: str) -> "subprocess.Popen[str]":
        with (self.work / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(command.split(), stdout=subprocess.PIPE, stderr=log, text=True)
        return self.processes[name]

    def node(self, role: str, name: str, address: str, port: int, flags: str, within: str = "") -> None:
        words = f"{within} bin/tidemark {role} --name {name} --zone z{name[-1]} --dir {self.work / name} {flags}"
        words += f" --listen {address}:{port} --http {address}:{port + 1} --credentials {self.work}/pki/{role}"
        self.start(name, words)

    def start_relays(self, count: int) -> None:
        for i in range(count):
            self.node("relay", f"relay-{i}", HUB, 7000 + 2 * i, f"--origin {URLS}")

    def origin(self, name: str, mbit: int) -> None:
        holder = self.start(f"{name}-network", "unshare --net sleep infinity").pid
        while os.readlink(f"/proc/{holder}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        within = f"nsenter --net --target {holder}"
        run(f"ip link add {name} master hub up type veth peer name eth0 netns {holder}")
        run(f"{within} ip address add {ORIGINS[name]}/24 dev eth0")
        run(f"{within} ip link set eth0 up")
        run(f"{within} ip link set lo up")
        run(f"{within} tc qdisc add dev eth0 root tbf rate {mbit}mbit burst 64kb latency 400ms")
        peers = ",".join(f"{peer}={address}:7000" for peer, address in ORIGINS.items())
        self.node("origin", name, ORIGINS[name], 7000, f"--peers {peers}", within)

    def java(self, name: str, source: str, heap: str, words: str) -> None:
        java = f"{os.environ['JAVA_HOME']}/bin/java @conf/jvm/all -XX:+UseZGC -Xmx{heap} -cp out/rig/lib/*"
        self.start(name, f"{java} {Path(__file__).parent / source} {URLS} {words}")

    def gather(self, name: str) -> None:
        """Waits for a program's first line, and from then on keeps the numbers in each."""
        line_of(self.processes[name])
        lines = self.lines[name] = []

        def read() -> None:
            for line in self.processes[name].stdout or ():
                lines.append([*map(int, line.split())])

        threading.Thread(target=read, daemon=True).start()

    def confine(self, each: int) -> None:
        cores = sorted(os.sched_getaffinity(0))
        rest = cores[each * len(ORIGINS) :]
        shares = {name: cores[each * i : each * (i + 1)] for i, name in enumerate(ORIGINS)}
        for name, process in self.processes.items():
            own = ",".join(map(str, shares.get(name, rest)))
            subprocess.run(["taskset", "-acp", own, str(process.pid)], capture_output=True)
        os.sched_setaffinity(0, rest)

    def count_in_logs(self, pattern: str) -> int:
        return sum(len(re.findall(pattern, (self.work / f"{name}.log").read_text())) for name in ORIGINS)

    def threads(self) -> dict[tuple[str, str, str], int]:
        """The nanoseconds that the origins' threads have run, by origin, kind and number."""
        found = {}
        for name in ORIGINS:
            for task in Path(f"/proc/{self.processes[name].pid}/task").iterdir():
                with contextlib.suppress(OSError):
                    kind = re.sub(r"^tidemark-|[-#\d\s]+$", "", (task / "comm").read_text())
                    found[name, kind, task.name] = int((task / "schedstat").read_text().split()[0])
        return found

    def watch(self, phase: str, seconds: int) -> None:
        patterns = [r"Leader \S+ -> (?!none)", " is sick"]
        before = [self.count_in_logs(pattern) for pattern in patterns]
        first, last, sent, stale = self.threads(), self.threads(), self.sent_bytes(), []
        writes, began = len(self.lines["traffic"]), time.monotonic()
        for _ in range(seconds):
            time.sleep(1)
            last.update(self.threads())
            hosts = sorted(age for name, lines in self.lines.items() if name != "traffic" for age in lines[-1])
            stale.append(hosts[-(len(hosts) // 100) - 1])
        seconds = round(time.monotonic() - began)
        leaders, sick = (self.count_in_logs(pattern) - count for pattern, count in zip(patterns, before))
        origins, kinds = Counter[str](), Counter[str]()
        for (name, kind, number), nanos in last.items():
            origins[name] += nanos - first.get((name, kind, number), 0)
            kinds[kind] += (nanos - first.get((name, kind, number), 0)) // len(ORIGINS)
        print(f"{phase}: {leaders} lines of a new leader, and {sick} of sickness")
        print("  % of a core:", *(origins[name] // seconds // 10**7 for name in ORIGINS), end="; ")
        print(*(f"{kind} {nanos // seconds // 10**7}" for kind, nanos in kinds.most_common(7)), sep=", ")
        print("  Mbit/s:", *((now - then) // seconds // 125_000 for now, then in zip(self.sent_bytes(), sent)))
        print("  writes:", *(line[0] for line in self.lines["traffic"][writes:]))
        print("  99% stale:", *stale, flush=True)

    def sent_bytes(self) -> list[int]:
        rows = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()]
        return [int(row[1]) for name in ORIGINS for row in rows if row[0] == name]


def measure(fleet: Fleet, flags: argparse.Namespace) -> None:
    for step in ["link set lo up", "link add hub up type bridge", f"address add {HUB}/24 dev hub"]:
        run(f"ip {step}")
    pki = fleet.work / "pki"
    run(f"bin/tidemark credentials --shared --out {pki} origin relay subscriber driver=read+write+admin")
    for name in ORIGINS:
        fleet.origin(name, flags.mbit)
    while fleet.count_in_logs("feature release-5: disabled -> enabled") < len(ORIGINS):
        time.sleep(0.5)
    create = f"bin/tidemark table create --no-builds --origin {URLS} --credentials {pki}/driver"
    for creating in [fleet.start(f"create-{table}", f"{create} {table}") for table in TABLES]:
        assert creating.wait() == 0
    crowds = -(-flags.hosts // HOSTS_A_RELAY)
    fleet.start_relays(crowds)
    fleet.java("traffic", "harder_host/Traffic.java", "2g", f"{pki}/driver 2000 {flags.rate}")
    fleet.gather("traffic")
    for i in range(crowds):
        words = f"{pki}/subscriber {fleet.work} {HUB} {i} {flags.hosts // crowds} {' '.join(TABLES)}"
        fleet.java(f"crowd-{i}", "lost_relays/Hosts.java", "8g", words)
    for i in range(crowds):
        fleet.gather(f"crowd-{i}")
    time.sleep(flags.warm_up)
    if flags.origin_cores:
        fleet.confine(flags.origin_cores)
    time.sleep(3)
    fleet.watch("rest", 8)
    for i in range(crowds):
        fleet.processes[f"relay-{i}"].kill()
    fleet.watch("outage", flags.outage)
    fleet.start_relays(crowds)
    fleet.watch("return", flags.after)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    sizes = {"hosts": 90, "rate": 400, "mbit": 10, "origin-cores": 0, "warm-up": 40, "outage": 20, "after": 15}
    for flag, default in sizes.items():
        parser.add_argument(f"--{flag}", type=int, default=default)
    parser.add_argument("--keep", type=Path, help="a new folder for the nodes' logs and data")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    flags = parser.parse_args()
    if not flags.inside:
        run("bin/rig --help")
        run("bin/tidemark --help")
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--inside"])
    with tempfile.TemporaryDirectory(dir="/dev/shm") as work:
        fleet = Fleet(flags.keep or Path(work))
        fleet.work.mkdir(exist_ok=True)
        try:
            measure(fleet, flags)
        finally:
            for process in fleet.processes.values():
                process.kill()
                process.wait()


if __name__ == "__main__":
    main()
