"""What the processes of a run share: its stage, its record, and the programs that it starts."""

import json
import multiprocessing
import os
import ssl
import subprocess
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from enum import IntEnum
from functools import cached_property
from pathlib import Path
from typing import Any, TextIO

from ..record import now
from .options import Options, has_builds

JVM = "-XX:TieredStopAtLevel=1 -XX:CICompilerCount=1 -Xms96m -Xmx512m"


class Stage(IntEnum):
    STARTING = 0
    LOAD = 1
    LAST_BUILDS = 2
    NO_WRITES = 3
    NO_READS = 4
    OVER = 5


def lines_of(text: bytes) -> list[Any]:
    return list(json.loads(b"[" + b",".join(text.splitlines()) + b"]"))


def shared(value: int = 0) -> Any:
    """A number that every process of the run sees."""
    return multiprocessing.RawValue("i", value)


class Run:
    def __init__(self, options: Options, folder: Path, home: Path) -> None:
        self.options, self.folder, self.home, self.began = options, folder, home, now()
        self.tables = options.tables.split(",")
        self.built = [table for table in self.tables if has_builds(table)]
        self.lasting = [table for table in self.tables if table != "temp"]
        self.env = os.environ | {"TIDEMARK_JAVA_OPTS": JVM}
        find = "source bin/common.sh; find_jdk; find_lib cli; echo $JAVA_HOME; echo $lib"
        self.jdk, lib = subprocess.check_output(["bash", "-c", find], text=True, cwd=home).splitlines()
        self.class_path = f"{lib}/*"
        self.up = shared()  # Whether the hosts have been ready.
        self.era = shared()  # How often all origins have gone back to old disks.
        self.held = shared()  # For that, 1 stops the origins' clients, and 2 also the readers of the log.
        self.active: Any = multiprocessing.Value("i", 0)
        self.pipelines_done: Any = multiprocessing.Value("i", 0)
        self.children: list[subprocess.Popen[bytes]] = []
        self.lock = threading.Lock()
        self._stage = shared()
        self._file: TextIO
        (folder / "record").mkdir(parents=True)

    def make_credentials(self, holders: list[str]) -> None:
        """From here on, commands and clients have those of `admin`."""
        subprocess.check_output([self.tidemark(), "credentials", "--out", self.folder / "pki", "admin", *holders])
        self.env |= self.credentials("admin")

    def credentials(self, holder: str) -> dict[str, str]:
        return {"TIDEMARK_CREDENTIALS": str(self.folder / "pki" / holder)} if self.options.tls else {}

    @cached_property
    def tls(self) -> ssl.SSLContext:
        own = self.folder / "pki/admin"
        context = ssl.create_default_context(cafile=own / "ca.crt")
        context.load_cert_chain(own / "tls.crt", own / "tls.key")
        return context

    @property
    def stage(self) -> Stage:
        return Stage(self._stage.value)

    def enter(self, stage: Stage) -> None:
        self._stage.value = stage

    def age(self) -> float:
        return now() - self.began

    def record_as(self, name: str, buffering: int = -1) -> None:
        """Each process has a file of its own."""
        self._file = (self.folder / "record" / f"{name}.jsonl").open("w", buffering)

    def close_record(self) -> None:
        """The lock stays taken, so that no thread writes half a line as the process ends."""
        self.lock.acquire()
        self._file.close()

    def add(self, k: str, **fields: Any) -> None:
        line = json.dumps({"k": k, "t1": now(), **fields}, separators=(",", ":")) + "\n"
        with self.lock:
            self._file.write(line)

    def note(self, *words: object) -> None:
        print(f"[{self.age():6.1f} {time.strftime('%T')}]", *words, flush=True)

    def thread(self, job: Callable[..., object], *args: Any) -> threading.Thread:
        def guarded() -> None:
            try:
                job(*args)
            except Exception:
                traceback.print_exc()
                self.add("harness_error", what=traceback.format_exc())

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def spawn(self, command: list[Any], **how: Any) -> "subprocess.Popen[bytes]":
        assert self.stage < Stage.OVER
        how.setdefault("env", self.env)
        child: subprocess.Popen[bytes] = subprocess.Popen([str(word) for word in command], **how)
        self.children.append(child)
        return child

    def tidemark(self, former: bool = False) -> str:
        return f"{self.options.former if former else self.home}/bin/tidemark"

    def java(self, *args: object) -> list[object]:
        flags = [f"@{self.home}/conf/jvm/all", "-XX:+UseSerialGC", *JVM.split()]
        return [f"{self.jdk}/bin/java", *flags, "-cp", f"{self.class_path}:{self.folder}/app", *args]

    @contextmanager
    def in_one_era(self) -> Iterator[None]:
        """The origins' clients stand still while all go back to old disks, so that each answer is of one history."""
        while True:
            with self.active.get_lock():
                if not self.held.value:
                    self.active.value += 1
                    break
            time.sleep(0.1)
        try:
            yield
        finally:
            with self.active.get_lock():
                self.active.value -= 1
