"""What reads the tables: HTTP callers, watchers, attached processes, and a caller that lacks the grant."""

import http.client
import itertools
import json
import random
import subprocess
import threading
from contextlib import closing, suppress
from typing import Iterable

from ..cluster import Node
from ..model import BUILD, MARK
from ..record import Event, now
from ..wire import HTTP_PORT
from .fleet import ROWS, WHOLE, Fleet, call, context, share
from .model import Row, holds, row_of
from .writers import draw_key, rows_of


class Reader:
    def __init__(self, fleet: Fleet, node: Node, via: str) -> None:
        self.fleet, self.node, self.via, self.rng = fleet, node, via, random.Random()
        self.held = fleet.holdings.get(node.name, dict.fromkeys(ROWS, WHOLE))
        self.latest = fleet.record.latest[node.name, via]

    @property
    def tables(self) -> list[str]:
        return list(self.held)

    def draw(self) -> tuple[str, list[str]]:
        """One read in ten is of any one key, of any table."""
        if self.rng.random() < 0.1:
            table = self.rng.choice(list(ROWS))
            return table, [MARK if table == "temp" else draw_key(self.rng, table)]
        table, part = self.rng.choice(list(self.held.items()))
        keys = dict.fromkeys([MARK, BUILD, *(draw_key(self.rng, table) for _ in range(60))])
        return table, [key for key in keys if holds(part, key)][:16] or [MARK]

    def note(self, table: str, t0: float, life: int | None, answer: Event) -> None:
        event = answer | {"node": self.node.name, "via": self.via, "table": table, "t0": t0, "life": life}
        self.fleet.record.add("refusal" if "error" in answer else "read", **event)

    def poll(self, done: threading.Event) -> None:
        while not done.wait(0.1 if self.node.role == "origin" else 0.02):
            (table, keys), t0, life = self.draw(), now(), self.node.life
            status, (answer,) = call(self.node, f"POST /v1/read?table={table}", {"keys": keys, "expires": True})
            if status:
                answer |= {"keys": keys, "rows": rows_of(keys, answer) if status == 200 else None}
                answer.pop("expires", None)
                self.note(table, t0, life if life == self.node.life else None, answer)

    def dump(self, table: str) -> bool:
        t0 = now()
        status, (head, *lines) = call(self.node, f"GET /v1/dump?table={table}", timeout=10)
        if status == 200:
            rows = {line["key"]: row_of(line) for line in lines}
            self.note(table, t0, None, head | {"rows": rows, "lines": len(lines)})
        return status == 200

    def keep_dumping(self, done: threading.Event) -> None:
        while not done.wait(3):
            self.dump(self.rng.choice(self.tables))

    def watch(self, table: str, done: threading.Event) -> None:
        while not done.wait(0.5):
            connection = http.client.HTTPSConnection(self.node.host, HTTP_PORT, timeout=20, context=context("admin"))
            with closing(connection), suppress(OSError, http.client.HTTPException):
                t0 = now()
                connection.request("GET", f"/v1/watch?table={table}")
                if (response := connection.getresponse()).status == 200:
                    lines = itertools.takewhile(lambda line: line.endswith(b"\n") and not done.is_set(), response)
                    self.keep_copy(table, t0, map(json.loads, lines))

    def keep_copy(self, table: str, t0: float, events: Iterable[Event]) -> None:
        """Each `synced` counts as a read of some rows of the copy, and the first of each version as a dump."""
        rows: dict[str, Row] = {}
        part, version, life, changed = WHOLE, None, self.rng.getrandbits(32), set()
        for event in events:
            if event["event"] == "reset":
                rows, part, version = {}, event.get("slice", WHOLE), None
            elif event["event"] == "changed":
                before, after = (
                    event[side] and row_of({"tags": event[side], "expires": event.get(f"{side}_expires")})
                    for side in ("before", "after")
                )
                if before != rows.get(event["key"]):
                    self.fleet.record.add(
                        "untold", node=self.node.name, table=table, had=rows.get(event["key"]), **event
                    )
                rows[event["key"]] = after
                changed.add(event["key"])
            elif event["event"] == "synced":
                keys = {MARK, *changed, *(draw_key(self.rng, table) for _ in range(16))}
                some = {"rows": {key: rows.get(key) for key in keys if holds(part, key)}}
                whole: Event = {"rows": rows, "lines": len(rows), "slice": part}
                self.note(table, t0, life, event | (some if version == event["version"] else whole))
                version, changed = event["version"], set()

    def attach(self, done: threading.Event) -> None:
        """One process for each boot of the machine: it outlives the agents. Some views are held before they are read."""
        name, command = self.node.name, [*self.fleet.readers[self.via], str(share(self.node))]
        while not done.is_set():
            boot = self.fleet.boots[name]
            with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
                assert process.stdin and process.stdout
                while not done.wait(0.03) and boot == self.fleet.boots[name]:
                    (table, keys), hold = self.draw(), self.rng.choices([0, 50, 1500, 11_000], [900, 90, 5, 0.3])[0]
                    t0 = now()
                    print(table, hold, *keys, file=process.stdin, flush=True)
                    if not (line := process.stdout.readline()):
                        raise RuntimeError(f"the {self.via} reader of {name} ended with {process.wait()}")
                    if boot == self.fleet.boots[name]:
                        self.note(table, t0, boot, json.loads(line) | {"keys": keys, "asked": t0 + hold / 1000})


def overreach(fleet: Fleet, done: threading.Event) -> None:
    """With a certificate for `ids` alone."""
    write = {"writer": "narrow", "seq": 1, "changes": [{"op": "delete", "key": "u0"}]}
    of_origins = {"POST /v1/changes?": write, "GET /v1/log?after=0&": None, "POST /v1/cuts?": None}
    while not done.wait(0.2):
        node, table = random.choice(fleet.of("origin", "sidecar")), random.choice(["default", "spend", "temp"])
        others = of_origins if node.role == "origin" else {"GET /v1/dump?": None}
        line, body = random.choice([("POST /v1/read?", {"keys": ["u0"]}), *others.items()])
        if status := call(node, f"{line}table={table}", body, holder="narrow")[0]:
            fleet.record.add("overreach", node=node.name, table=table, line=line, status=status)
