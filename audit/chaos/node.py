"""One node: its process, its disk, and requests to it."""

import json
import multiprocessing
import shutil
import subprocess
import threading
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path
from typing import TYPE_CHECKING, Any

from ..disks import Disk
from ..support import parsed
from .options import DRAIN_NOTICE_SECONDS
from .run import JVM, shared

if TYPE_CHECKING:
    from .fleet import Fleet

FIRST_PORT = 13000  # The run has a network namespace of its own.
CAPPED = ("s3", "j1")
TIGHT = ("s1", "s3")  # They hold the whole table in one zone, so only one may be drained at a time.
SKEWS = {"o1": "+1h", "o2": "-1h", "r1": "-2h", "s1": "-1h"}
_connections = threading.local()


class Node:
    def __init__(self, fleet: "Fleet", name: str, role: str, index: int) -> None:
        self.fleet, self.run, self.name, self.role = fleet, fleet.run, name, role
        self.port, self.zone = FIRST_PORT + 5 * index, f"z{index % 2}"
        self.gid = 61000 + index  # By which the firewall knows its connections.
        self.dir = self.run.folder / name / "data"
        self.share = self.run.folder / "shm" / name if name in ("s2", "s3") else None
        self.process: subprocess.Popen[bytes] | None = None
        self.disk: Disk | None = None  # Only in a run with power cuts.
        self.cap = self.run.options.cap << 20 if name in CAPPED else 0
        self.busy = False  # A fault has claimed it.
        self.starts, self.member, self.former = shared(), shared(), shared()
        self.slices: dict[str, Any] = {table: multiprocessing.RawArray("i", [0, 1]) for table in self.run.tables}

    @property
    def address(self) -> str:
        return f"127.0.0.1:{self.port}"

    @property
    def http(self) -> str:
        return f"127.0.0.1:{self.port + 2}"

    @property
    def url(self) -> str:
        return f"{'https' if self.run.options.tls else 'http'}://{self.http}"

    @property
    def old_disk(self) -> Path:
        return self.run.folder / f"{self.name}.old"

    def start(self) -> None:
        run, options = self.run, self.run.options
        self.starts.value += 1
        self.former.value = self.role != "java" and bool(options.former) and run.age() < options.upgrade_at
        if not self.dir.parent.exists():
            self._make_disk()
        tables = ",".join(table + (f":{i}/{n}" if n > 1 else "") for table, (i, n) in self.slices.items())
        slices = {table: list(part) for table, part in self.slices.items()}
        number = self.starts.value
        run.add(
            "start", former=self.former.value, node=self.name, run=number, role=self.role, cap=self.cap, slices=slices
        )
        log = (run.folder / f"{self.name}.log").open("ab", 0)
        log.write(f"=== start {number} at {run.age():.1f} {tables}\n".encode())
        out = (run.folder / f"record/{self.name}.{number}.jsonl").open("wb") if self.role == "java" else log
        with log, out:
            how = dict(stdin=subprocess.DEVNULL, stdout=out, stderr=log, group=self.gid, start_new_session=True)
            self.process = run.spawn(self._command(tables), env=self._env(), **how)

    def _make_disk(self) -> None:
        if self.run.options.has_fault("power"):
            self.disk = Disk(self.dir.parent)
            return
        self.dir.parent.mkdir()
        if self.run.options.has_fault("full"):
            mount_tmpfs(self.dir.parent)

    def sync(self) -> None:
        """So that no later power cut undoes what a fault did to its files."""
        if self.disk:
            subprocess.run(["sync", "--file-system", self.disk.folder], check=True)

    def _env(self) -> dict[str, str]:
        env = self.run.env | self.run.credentials(self.name)
        if self.role == "origin":
            env["TIDEMARK_JAVA_OPTS"] = JVM + " -Xms256m -Xmx1g -XX:SoftMaxHeapSize=400m"
        if self.run.options.skew and self.name in SKEWS:
            env["LD_PRELOAD"] = str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")))
            env.update(FAKETIME=SKEWS[self.name], FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0")
        return env

    def _command(self, tables: str) -> list[object]:
        fleet, options = self.fleet, self.run.options
        relays = ",".join(relay.url for relay in fleet.relays)
        if self.role == "java":
            place = [self.name, self.zone, self.address, self.dir]
            return self.run.java("Host", fleet.urls(), relays, *place, self.starts.value, tables, self.cap)
        words: list[object] = [self.run.tidemark(self.former.value), self.role, "--dir", self.dir, "--name", self.name]
        words += ["--zone", self.zone, "--listen", self.address, "--http", self.http]
        if self.role == "origin":
            if fleet.members_changed:
                words += ["--join", fleet.urls(but=self)]
            elif len(fleet.origins()) > 1:
                words += ["--peers", ",".join(f"{origin.name}={origin.address}" for origin in fleet.origins())]
            return words + [
                "--wave-interval",
                options.wave,
                "--log-retention",
                options.retention,
                "--disk-reserve=16MiB",
            ]
        words += ["--origin", fleet.urls()] + ([] if self.role == "table-server" else ["--relay", relays])
        if self.role == "subscriber":
            words += ["--resp", f"127.0.0.1:{self.port + 3}", "--table", tables]
            words += [f"--drain-notice={DRAIN_NOTICE_SECONDS}s"] if options.tight else []
            for flag, value in (("--share", self.share), ("--memory-cap", self.cap), ("--bulk-budget", options.budget)):
                words += [flag, value] if value else []
        return words

    def kill(self) -> None:
        process, self.process = self.process, None
        if process:
            if process.poll() is not None:
                self.run.add("died", node=self.name, exit=process.returncode)
                self.run.note("DIED", self.name, process.returncode)
            process.kill()
            process.wait()

    def restart(self) -> None:
        self.kill()
        self.start()

    def signal(self, number: int) -> None:
        if self.process:
            self.process.send_signal(number)

    def connection(self, timeout: float) -> HTTPConnection:
        if self.run.options.tls:
            return HTTPSConnection(self.http, timeout=timeout, context=self.run.tls)
        return HTTPConnection(self.http, timeout=timeout)

    def call(
        self, line: str, table: str | None = None, body: Any = None, timeout: float = 2, log: str | None = None
    ) -> tuple[int, bytes, Any]:
        """Sends a request such as `GET /v1/dump` once, on the thread's connection. The status is 0 with no answer."""
        method, path = line.split()
        if table:
            path += ("&" if "?" in path else "?") + "table=" + table
        pool = _connections.__dict__
        start, connection = pool.pop(str(self.port), (None, None))
        if start != self.starts.value:
            start, connection = self.starts.value, self.connection(timeout)
        try:
            connection.timeout = timeout
            if connection.sock:
                connection.sock.settimeout(timeout)
            content = None if body is None else json.dumps(body).encode()
            connection.request(method, path, content, {"Tidemark-Log": log} if log else {})
            response = connection.getresponse()
            text = response.read()
            pool[str(self.port)] = start, connection
            return response.status, text, response.headers
        except (OSError, HTTPException):
            connection.close()
            return 0, b"", {}

    def ask(self, line: str, table: str | None = None, body: Any = None, timeout: float = 2) -> Any:
        return parsed(self.call(line, table, body, timeout)[1])

    def ready(self) -> bool:
        return self.call("GET /readyz", timeout=1)[0] == 200

    def copy_disk(self) -> None:
        _copy(self.dir, self.old_disk)

    def return_to_old_disk(self) -> None:
        _copy(self.old_disk, self.dir)
        self.sync()

    def wipe(self) -> None:
        shutil.rmtree(self.dir, ignore_errors=True)
        self.sync()

    def swap_disks(self) -> None:
        swap = self.run.folder / "swap"
        _copy(self.dir, swap)
        self.return_to_old_disk()
        shutil.rmtree(self.old_disk)
        swap.rename(self.old_disk)


def _copy(source: Path, target: Path) -> None:
    shutil.rmtree(target, ignore_errors=True)
    subprocess.run(["cp", "-a", source, target], stderr=subprocess.DEVNULL)


def mount_tmpfs(folder: Path) -> None:
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1500m", "none", folder], check=True)
