"""Names what held a slow change up: the disk, the scheduler, or a pause in one of the JVMs."""

import multiprocessing
import os
import re
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

LEAST_SECONDS = 0.005
SAFEPOINT = re.compile(r"\[(\d+)ns\] Safepoint .*Reaching safepoint: (\d+) ns.*Total: (\d+) ns")
ALLOCATION = re.compile(r"\[(\d+)ns\] Allocation Stall .* ([\d.]+)ms")


class Stall(NamedTuple):
    cause: str
    end: float
    seconds: float


def watch(cause: str, disk: Path, log: Path) -> None:
    """Times a sync like the journal's, or a short sleep, in a process that does nothing else."""
    file = os.open(disk / f"{cause}.probe", os.O_WRONLY | os.O_CREAT)
    with log.open("w", buffering=1) as out:
        while True:
            start = time.monotonic() + LEAST_SECONDS
            time.sleep(LEAST_SECONDS)
            if cause == "sync":
                start = time.monotonic()
                os.pwrite(file, b"x", 0)
                os.fdatasync(file)
            if (end := time.monotonic()) - start > LEAST_SECONDS:
                print(end, end - start, file=out)


class Stalls:
    def __init__(self, disk: Path) -> None:
        # A log on the disk would itself stall the JVM that writes it.
        self.folder = tempfile.TemporaryDirectory(prefix="stalls-", dir="/dev/shm")
        self.logs = Path(self.folder.name)
        for cause in ("sync", "scheduler"):
            ends = (cause, disk, self.logs / f"{cause}.probe")
            multiprocessing.get_context("fork").Process(target=watch, args=ends, daemon=True).start()

    def jvm_flag(self, name: str) -> str:
        return f"-Xlog:safepoint,gc:file={self.logs / name}.jvm:timenanos:filecount=0"

    def read(self) -> Iterator[Stall]:
        for log in self.logs.glob("*.probe"):
            for line in log.read_text().split("\n")[:-1]:
                yield Stall(log.stem, *map(float, line.split()))
        for log in self.logs.glob("*.jvm"):
            text, role = log.read_text(), log.stem.partition("-")[0]
            for end, reaching, total in SAFEPOINT.findall(text):
                kind = "safepoint" if 2 * int(reaching) > int(total) else "collection"
                yield Stall(f"{role} {kind}", int(end) / 1e9, int(total) / 1e9)
            for end, millis in ALLOCATION.findall(text):
                yield Stall(f"{role} allocation", int(end) / 1e9, float(millis) / 1e3)

    def behind(self, changes: list[tuple[float, float]]) -> str:
        """Blames each change, given by its start and duration, on the stall that overlaps it most."""
        stalls, counts, longest = list(self.read()), Counter[str](), dict[str, float]()
        for due, wait in changes:
            overlaps = ((min(due + wait, it.end) - max(due, it.end - it.seconds), it.cause) for it in stalls)
            overlap, cause = max([(0.0, "unknown"), *overlaps])
            counts[cause] += 1
            longest[cause] = max(overlap, longest.get(cause, 0))
        return ", ".join(f"{count} {cause} to {longest[cause] * 1000:.0f}" for cause, count in counts.most_common())
