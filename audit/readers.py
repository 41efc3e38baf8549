"""Reads one node in every way that it offers. The recorder reaches every node, however the others are cut off."""

import random
import threading
from typing import Any, Callable

from .cluster import Cluster, Node
from .model import FIXED_KEYS, MARK, Change, Table, log_hash, row_hash
from .record import Event, now
from .wire import request, request_lines, transaction

STANDING = ("version", "position", "staleness_ms", "log_staleness_ms")


def summary(table: Table) -> Event:
    return {"digest": sum(row_hash(key, tags) for key, tags in table.items()), "count": len(table)}


class Reader:
    def __init__(self, cluster: Cluster, node: Node) -> None:
        self.cluster, self.node = cluster, node
        self.at_origin = node.role in ("origin", "spare")
        self.dump_due = threading.Event()

    def poll(self, done: threading.Event) -> None:
        ways: dict[Callable[[], object], float]
        ways = {self.read: 1, self.redis: 0.5, self.status: 0.3, self.ask_for_dump: 150 / self.cluster.rows}
        if self.at_origin:
            ways = {self.read: 1, self.fleet: 0.2, self.recent_log: 0.03}
        while not done.wait(0.02 if self.at_origin else 0.01):
            random.choices(list(ways), list(ways.values()))[0]()

    def ask_for_dump(self) -> None:
        """Only once the node serves, or the dump could seem to have been answered before a refusal."""
        if self.read():
            self.dump_due.set()

    def keep_dumping(self, done: threading.Event) -> None:
        """A dump can take seconds, in which the other reads must go on."""
        while not done.is_set():
            if self.dump_due.wait(0.1):
                self.dump()
                self.dump_due.clear()

    def begin(self, via: str) -> Event:
        return {"node": self.node.name, "life": self.node.life, "via": via, "t0": now()}

    def end(self, kind: str, began: Event, **fields: Any) -> None:
        """If the node was stopped or started meanwhile, it is not known which process answered."""
        life = {"life": None} if began["life"] != self.node.life else {}
        self.cluster.record.add(kind, **fields | began | life)

    def keys(self) -> list[str]:
        return FIXED_KEYS + [f"u{random.randrange(8)}", f"u{random.randrange(8, self.cluster.rows)}"]

    def read(self) -> bool:
        began, keys = self.begin("http"), self.keys()
        status, answer = request(self.node.host, "POST /v1/read", {"keys": keys})
        if status == 200:
            self.end("read", began, **answer | {"rows": dict(zip(keys, answer["rows"], strict=True))})
        elif status and not self.at_origin:
            self.end("refusal", began, error=answer["error"])
        return status == 200

    def redis(self) -> None:
        began, keys = self.begin("redis"), self.keys()
        replies = transaction(
            self.node.host, ["INFO", *(f"{verb} {k}" for k in keys for verb in ("EXISTS", "HGETALL"))]
        )
        if isinstance(replies, str):
            self.end("refusal", began, error="not_ready" if replies.startswith("LOADING") else replies)
        elif replies:
            info = dict(line.split(":", 1) for line in replies[0].splitlines() if ":" in line)
            state = {k: None if info[k] == "unknown" else int(info[k]) for k in STANDING if k in info}
            found = zip(keys, replies[1::2], replies[2::2], strict=True)
            rows = {key: dict(zip(flat[::2], flat[1::2])) if exists == "1" else None for key, exists, flat in found}
            self.end("read", began, rows=rows, **state)

    def status(self) -> None:
        began = self.begin("status")
        _, answer = request(self.node.host, "GET /v1/status")
        if answer.get("ready") and answer["version"]:
            fields = (*STANDING, "state", "snapshot_loads", "repairs")
            self.end("read", began, **{field: answer[field] for field in fields if field in answer})

    def dump(self) -> None:
        began = self.begin("dump")
        status, lines, _ = request_lines(self.node.host, "GET /v1/dump", timeout=10)
        if status == 200:
            head, rows = lines[0], lines[1:]
            state = {"version": head["version"], "position": head["position"], "count": head["rows"]}
            state |= {field: head[field] for field in STANDING if field in head}
            self.end("read", began, digest=sum(row_hash(row["key"], row["tags"]) for row in rows), **state)

    def fleet(self) -> None:
        began = self.begin("fleet")
        status, answer = request(self.node.host, "GET /v1/fleet?current=true")
        if status == 200:
            entries = [{f: entry[f] for f in ("name", *STANDING) if f in entry} for entry in answer["subscribers"]]
            self.end("fleet", began, subscribers=entries)

    def export(self, position: int) -> Table | None:
        began = self.begin("export")
        status, lines, version = request_lines(self.node.host, f"GET /v1/export?at={position}", timeout=20)
        if status != 200 or not version:
            return None
        table = {row["key"]: row["tags"] for row in lines}
        self.end("export", began, version=int(version), position=position, **summary(table) | {"count": len(lines)})
        return table

    def log(self, after: int, through: int) -> list[Change] | None:
        began = self.begin("log")
        query = f"after={after}&through={through}&positions=true"
        status, changes, _ = request_lines(self.node.host, f"GET /v1/log?{query}", timeout=2 + (through - after) / 2000)
        if status != 200:
            return None
        marks = [(change["tags"]["id"], change["position"]) for change in changes if change["key"] == MARK]
        writers = [change.get("writer") for change in changes]
        self.end("log", began, after=after, through=through, digest=log_hash(changes), marks=marks, writers=writers)
        return changes

    def set_aside(self) -> bool:
        began = self.begin("set-aside")
        status, answer = request(self.node.host, "GET /v1/set-aside")
        if status == 200:
            self.end("set_aside", began, records=answer["records"])
        return status == 200

    def recent_log(self, length: int = 300) -> bool:
        _, fleet = request(self.node.host, "GET /v1/fleet")
        head = fleet.get("head", 0)
        return head > 0 and self.log(max(fleet["log_after"], head - length), head) is not None
