#!/usr/bin/env python3
"""Times changes to 16 hosts with TLS, in each phase of a story, and says what each kind of node takes of a core.

Run it from the checkout that is to be measured, which may be of an earlier release:
    benchmarks/stream.py [--hops] STORY [FLAGS FOR THE RIG...]
The stories are `fleet`, `flood` at 200,000 changes a second, `kafka`, and `valkey`, which needs valkey-server.
A phase gives the ms until 99% of hosts had a change: in the worst second, in the median second, and for the median change.
Processor time leaves out the JVMs' compilers, whose own follows a "+". With --hops it also says where the time went.
In place of a story, `floor` times the bare sockets and syncs, and `inlets [NAME...]` each way in: see the files in stream/.
"""

import argparse
import contextlib
import os
import re
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from statistics import mean

from hops import Hops
from processor import Meter

SOURCES = Path(__file__).resolve().with_suffix("")
JDK = Path(os.environ["JAVA_HOME"]) / "bin"
REFRESH = "publish+kill-relay+freeze-relay"
QUIET = "quiet:20:1s,quiet:20:7s"
LEADERS = "freeze-leader+wait:1s,heal+wait:2s,kill-leader+wait:1s"
FLEET = "fleet --tls --full-jvms --script build,publish,"
PEER = f"--readers 16 --rows 30000 --script warm-up:10s,steady:5s,build:10+wait:2s,{REFRESH}+wait:7s"
STORIES = {
    "fleet": f"{FLEET}warm-up:10s,steady:5s,{QUIET},quiet:20:1s,build:10+wait:1s,{REFRESH}+wait:2s,heal+wait:2s,{LEADERS}"
    " --subscribers 16 --rows 30000 --zones 3",
    "flood": f"{FLEET}burst:100000:8s,burst:200000:20s --subscribers 4",
    "valkey": f"peers valkey --tick 1ms {PEER},heal+wait:5s,kill-leader+wait:3s",
    "kafka": f"peers kafka --tick 10ms --timeout 250ms {PEER},heal+wait:12s,kill-leader+wait:3s",
}
SHOWN = re.compile(r"steady|quiet:\d+:(?!1s)|burst:200000|publish\+|\w+-leader")
Readings = dict[tuple[str, int], list[tuple[float, float, float]]]


def nodes_under(pid: int) -> Iterator[tuple[str, int]]:
    """The role and id of each node among a process's descendants."""
    with contextlib.suppress(OSError):
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            for child in map(int, children.read_text().split()):
                words = Path(f"/proc/{child}/cmdline").read_text().split("\0")
                if "valkey-server" in words[0]:
                    yield Path(f"/proc/{child}/cwd").resolve().name.split("-")[0], child
                elif "--name" in words and "monitor" not in words:
                    yield words[words.index("--name") + 1].split("-")[0], child
                yield from nodes_under(child)


def watch(rig: "subprocess.Popen[bytes]") -> Readings:
    meters: dict[int, Meter] = {}
    readings: Readings = defaultdict(list)
    while rig.poll() is None:
        for role, pid in nodes_under(rig.pid):
            with contextlib.suppress(OSError):
                readings[role, pid].append((time.monotonic(), *meters.setdefault(pid, Meter(pid)).read()))
        time.sleep(1)
    return readings


def processor_use(readings: Readings, start: float, end: float) -> str:
    """Origins singly, the busiest first, and the mean of each other role."""
    by_role = defaultdict(list)
    for (role, _), every in readings.items():
        if len(within := [each for each in every if start <= each[0] <= end]) > 1:
            took, own, compiling = (last - first for first, last in zip(within[0], within[-1]))
            by_role[role].append((100 * own / took, 100 * compiling / took))
    cells = []
    for role, uses in sorted(by_role.items()):
        owns = sorted((own for own, _ in uses), reverse=True)
        shown = ",".join(f"{own:.0f}" for own in owns) if role == "origin" else f"{mean(owns):.1f}"
        cells.append(f"{role} {shown}+{mean(compiling for _, compiling in uses):.0f}")
    return " ".join(cells)


def stamping(work: Path, memory: Path) -> str:
    """The JVM flags with which every node notes its hops and pauses."""
    subprocess.run([JDK / "javac", "-d", work / "agent", SOURCES / "Stamps.java"], check=True)
    (work / "manifest").write_text("Premain-Class: Stamps\n")
    subprocess.run([JDK / "jar", "cfm", work / "agent.jar", work / "manifest", "-C", work / "agent", "."], check=True)
    return f"-javaagent:{work}/agent.jar={memory} -Xlog:safepoint:file={memory}/%p.pauses:timenanos"


def tell(story: str, more: list[str], with_hops: bool, work: Path, memory: Path) -> int:
    words = STORIES[story].split()
    for flag in {word.split("=")[0] for word in more if word.startswith("--")} & set(words) - {"--tls", "--full-jvms"}:
        del words[words.index(flag) : words.index(flag) + 2]
    if words[0] == "peers":
        words += [f"--work={memory}/nodes", f"--start={int(time.time()) + (10 if story == 'valkey' else 25)}"]
    else:
        words += [f"--work={work}", f"--fleet-work={memory}"]
    environment = {**os.environ, "_JAVA_OPTIONS": stamping(work, memory)} if with_hops else None
    with (work / "report").open("wb") as out:
        rig = subprocess.Popen(["bin/rig", *words, f"--out={work}/out", *more], stdout=out, stderr=out, env=environment)
    readings, report = watch(rig), (work / "report").read_text()
    if "Fleet freshness" not in report:
        raise SystemExit(report[-1500:])
    rows = [line.split() for line in report.split("Fleet freshness")[1].split("whole run")[0].splitlines()[2:]]
    delays = [f"{JDK}/java", "-cp", "out/rig/lib/*", f"{SOURCES}/Delays.java", f"{work}/out"]
    hops = Hops(memory) if with_hops else None
    for line in subprocess.run(delays, check=True, capture_output=True, text=True).stdout.splitlines():
        phase, start, end, median = line.split()
        row = next((row for row in rows if row and row[0] == phase), None)
        if row and SHOWN.match(phase):
            calm = "+" not in phase
            use = "  " + processor_use(readings, float(start), float(end)) if calm else ""
            print(f"{phase.split('+wait')[0].replace(REFRESH, 'refresh')} {row[4]} {row[8]} {median}{use}")
            if hops:
                print("   ", (hops.election if "leader" in phase else hops.describe)(float(start), float(end)))
    print(report.splitlines()[-1].split()[0])
    return rig.returncode


def floor(work: str) -> None:
    subprocess.run(["cc", "-O2", "-o", f"{work}/floor", SOURCES / "floor.c", "-lm"], check=True)
    for rate, seconds in ("1000", "5"), ("20", "8"):
        subprocess.run([f"{work}/floor", work, rate, seconds], check=True)


def inlets(work: str, memory: str, names: list[str]) -> None:
    for building in "bin/rig --help", "bin/rig peers --help", "bin/tidemark --version":
        subprocess.run(building.split(), stdout=subprocess.DEVNULL)
    java = (
        f"{JDK}/java @conf/jvm/all -XX:+UseZGC -Xmx1g -Dorg.slf4j.simpleLogger.defaultLogLevel=error -cp out/rig/lib/*"
    )
    port = os.environ.get("PORT_BASE", "21100")
    subprocess.run([*java.split(), f"{SOURCES}/Inlets.java", work, memory, port, *names], check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("story", choices=[*STORIES, "floor", "inlets"])
    parser.add_argument("--hops", action="store_true")
    flags, more = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as work, tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
        if flags.story == "floor":
            floor(work)
        elif flags.story == "inlets":
            inlets(work, memory, more or ["writer", "http", "pipe", "file", "kafka"])
        else:
            raise SystemExit(tell(flags.story, more, flags.hops, Path(work), Path(memory)))


if __name__ == "__main__":
    main()
