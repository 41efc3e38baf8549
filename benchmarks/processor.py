"""A process's processor time, apart from that of a JVM's compilers, which rest once it is old."""

import contextlib
import time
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
