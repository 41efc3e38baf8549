"""A process's processor time, apart from that of a JVM's compilers, which rest once it is old."""

import contextlib
import re
import time
from collections import Counter
from pathlib import Path


class Meter:
    """Threads that have ended still count. A compiler that ended since the last reading makes the next a little high."""

    def __init__(self, pid: int) -> None:
        self.pid = pid
        self.compilers: dict[str, float] = {}

    def read(self) -> tuple[float, float]:
        """Seconds without the compilers, and theirs. Raises OSError once the process has ended."""
        for thread in Path(f"/proc/{self.pid}/task").iterdir():
            with contextlib.suppress(OSError):
                if "Compiler" in (thread / "comm").read_text():
                    self.compilers[thread.name] = int((thread / "schedstat").read_text().split()[0]) / 1e9
        compiling = sum(self.compilers.values())
        whole = time.clock_gettime(~self.pid << 3 | 2)  # The clock that clock_getcpuclockid(3) gives.
        return whole - compiling, compiling


class Threads:
    """The nanoseconds that some processes' threads have run since this was made, by name. Read it often, as threads end."""

    def __init__(self, pids: list[int]) -> None:
        self.pids = pids
        self.seen: dict[Path, tuple[str, int]] = {}
        self.before: Counter[str] = Counter()
        self.before = self.read()

    def read(self) -> Counter[str]:
        for thread in (thread for pid in self.pids for thread in Path(f"/proc/{pid}/task").iterdir()):
            with contextlib.suppress(OSError):
                name = re.sub(r"tidemark-|[-#]*\d*$| Compiler.*", "", (thread / "comm").read_text().strip())
                self.seen[thread] = name, int((thread / "schedstat").read_text().split()[0])
        total: Counter[str] = Counter()
        for name, nanos in self.seen.values():
            total[name] += nanos
        return total - self.before
