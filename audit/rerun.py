"""`tidemark write` is interrupted and run again while origins fail. Every line of its input must count once.

Each file increments a tag of its own, going round the keys. So any state that holds its first lines once each has
counters that fall by at most one along the keys.
"""

import itertools
import json
import random
import signal
import subprocess
import time
from collections import Counter
from pathlib import Path

from .readers import Reader
from .record import Events
from .scenarios import Run

NAME = "rerun"
KEYS = [f"u{number}" for number in range(8)]
LINES = 600_000


class Rerun(Run):
    def counters(self, tag: str) -> list[int]:
        rows = self.pipeline.ask("POST /v1/read", {"keys": KEYS})["rows"]
        counters = [int((row or {}).get(tag, 0)) for row in rows]
        self.record.add("counters", tag=tag, counters=counters)
        return counters

    def write(self, tag: str) -> None:
        """Twice, the command is stopped once it has saved more. A run that had saved everything may have finished."""
        lines = [json.dumps({"op": "increment", "key": key, "name": tag, "by": 1}) + "\n" for key in KEYS]
        Path("/run/changes.jsonl").write_text("".join(lines) * (LINES // len(KEYS)))
        command = [f"{self.cluster.tested}/bin/tidemark", "write", "/run/changes.jsonl", "--name", tag]
        command += ["--origin", self.cluster.urls]
        for attempt in itertools.count():
            before = sum(self.counters(tag))
            with (self.cluster.folder / "write.log").open("a") as log:
                process = subprocess.Popen(command, stdout=log, stderr=log)
            while attempt < 2 and process.poll() is None and sum(self.counters(tag)) == before:
                time.sleep(0.02)
            if attempt < 2:
                process.send_signal(random.choice([signal.SIGKILL, signal.SIGINT, signal.SIGTERM]))
            code = process.wait(180)
            time.sleep(1)
            saved = sum(self.counters(tag))
            self.record.add("ran", tag=tag, code=code, saved=saved)
            if code == 0 or saved >= LINES:
                return

    def keep_writing(self) -> None:
        for number in itertools.count():
            if self.stop_writers.is_set():
                return
            self.write(f"file-{number}")

    def stages(self) -> None:
        for node in self.cluster.servers:
            self.cluster.start(node)
        for node in self.cluster.of("sidecar"):
            reader = Reader(self.cluster, node)
            self.spawn(reader.poll, self.stop_readers)
            self.spawn(reader.keep_dumping, self.stop_readers)
        self.wait(lambda: self.unready("origin"))
        self.pipeline.first()
        self.level()
        writer = self.spawn(self.keep_writing)
        self.rounds()
        self.finish(self.stop_writers, [writer])
        self.level()
        self.record.add("end", rows=self.pipeline.ask("POST /v1/read", {"keys": KEYS})["rows"])


def check(events: Events) -> tuple[list[str], Counter[str]]:
    failures = [
        event.get("error") or f"a node exited by itself: {event}" for event in events["exit"] + events["stalled"]
    ]
    for read in events["counters"]:
        counters = read["counters"]
        if counters != sorted(counters, reverse=True) or counters[0] - counters[-1] > 1 or sum(counters) > LINES:
            failures.append(f"these are not the first lines, once each: {read}")
    tags = {run["tag"] for run in events["ran"]}
    for end, tag in itertools.product(events["end"], tags):
        if (counters := [int(row.get(tag, 0)) for row in end["rows"]]) != [LINES // len(KEYS)] * len(KEYS):
            failures.append(f"{tag} ended with {counters}")
    interrupted = sum(run["code"] != 0 and 0 < run["saved"] < LINES for run in events["ran"])
    if not events["end"] or not interrupted:
        failures.append("the run did not reach its end, or interrupted nothing")
    return failures[:20], Counter(files=len(tags), interruptions=interrupted, faults=len(events["fault"]))
