"""The record of a run: what clients sent and got back, and what was done to the nodes. One JSON event a line.

All times are seconds on the monotonic clock. `t0` is taken before a request and `t1` after its answer.
"""

import json
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

Event = dict[str, Any]
Events = dict[str, list[Event]]
now = time.monotonic
FAT = "z" * 50_000  # A value that the record abbreviates.


class Record:
    def __init__(self, path: Path) -> None:
        self.file = path.open("w", buffering=1)
        self.lock = threading.Lock()
        self.last_read: dict[str, Event] = {}
        self.latest: dict[tuple[str, str], dict[str, Event]] = defaultdict(dict)  # By node and way, and then table.
        self.last_dump: dict[str, float] = defaultdict(float)

    def add(self, kind: str, **fields: Any) -> None:
        event: Event = {"kind": kind, "t1": now(), **fields}
        with self.lock:
            self.file.write(json.dumps(event).replace(FAT, "fat") + "\n")
        if kind == "read":
            self.last_read[event["node"]] = event
            if "time" in event:
                self.latest[event["node"], event["via"]][event["table"]] = event
            if "digest" in event:
                self.last_dump[event["node"]] = event["t0"]


def load(path: Path) -> Events:
    """The events of each kind, in the order in which they were recorded. A kind with none has an empty list."""
    events: Events = defaultdict(list)
    with path.open() as lines:
        for event in map(json.loads, lines):
            events[event["kind"]].append(event)
    return events
