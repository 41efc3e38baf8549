"""The writers: named ones and sources over HTTP, and the Java `Writer`. Each runs until `done` is set."""

import itertools
import random
import threading
import time
from typing import Any

from . import odd
from .cluster import Cluster, Node
from .model import MARK, TEXT, TOTAL, Change
from .record import Event, now
from .wire import request

SOURCES = ["feed-1", "feed-2"]
NAMED = ["http-1", "http-2"]
CLERK = "clerk"  # A named writer that only erases the key of a backlog.


class Writer:
    def __init__(self, cluster: Cluster, name: str, seed: int, done: threading.Event) -> None:
        self.cluster, self.record, self.name, self.done = cluster, cluster.record, name, done
        self.rng = random.Random(f"{seed} {name}")
        self.ids = (f"{name}.{number}" for number in itertools.count(1))

    def rest(self) -> bool:
        return self.done.wait(self.rng.uniform(0, 0.04))

    def change(self) -> Change:
        """Half of the changes fall on eight rows."""
        rng = self.rng
        key, tag = f"u{rng.randrange(rng.choice([8, self.cluster.rows]))}", f"t{rng.randrange(6)}"
        traits = self.cluster.traits
        if traits.erasures and self.name != "java" and rng.random() < 0.01:  # App.java must compile against 0.1.
            self.cluster.erased.append(key)
            return {"op": "erase", "key": key}
        if traits.odd_rows and rng.random() < 0.5:
            return odd.change(rng, key)
        tags = {tag: f"{rng.getrandbits(48):x}"}
        kinds: list[Change] = [
            {"op": "set_tags", "key": key, "tags": tags},
            {"op": "increment", "key": key, "name": f"n{rng.randrange(2)}", "by": rng.randint(-3, 9)},
            {"op": "remove_tags", "key": key, "names": [tag]},
            {"op": "put", "key": key, "tags": tags},
            {"op": "delete", "key": key},
        ]
        return rng.choices(kinds, [45, 40, 11, 2, 2])[0]

    def draw(self, invalid_share: float, *more: Change) -> Event:
        write_id, valid = next(self.ids), self.rng.random() >= invalid_share
        changes: list[Change] = [{"op": "set_tags", "key": MARK, "tags": {"id": write_id}}, *more]
        changes += [self.change() for _ in range(500 if self.rng.random() < 0.002 else self.rng.randrange(5))]
        changes += [] if valid else [{"op": "increment", "key": TEXT, "name": "word", "by": 1}]
        changes += [{"op": "increment", "key": TOTAL, "name": self.name, "by": 1}]
        return {"id": write_id, "writer": self.name, "valid": valid, "changes": changes}

    def send(self, body: dict[str, Any]) -> Event:
        """Sends to any origin until the outcome is known. One attempt in eight is abandoned almost at once."""
        while True:
            timeout = self.rng.uniform(0.001, 0.01) if self.rng.random() < 1 / 8 else 1
            origin = self.rng.choice(self.cluster.takers_of_writes())
            status, answer = request(origin.host, "POST /v1/changes", body, timeout)
            if 0 < status < 500 and status != 429:
                return {**answer, "status": status}
            self.record.add("retry", writer=self.name, status=status)
            time.sleep(0.02)

    def named(self) -> None:
        """Besides new writes, it repeats old ones, and reuses and skips numbers."""
        saved: list[tuple[str, dict[str, Any]]] = []
        for seq in itertools.count(1):
            if self.rest():
                return
            write = self.draw(invalid_share=0.02)
            body = {"writer": self.name, "seq": seq, "changes": write["changes"]}
            self.record.add("write", **write)
            answer = self.send(body)
            self.record.add("answer", id=write["id"], **answer)
            if answer["status"] == 200:
                saved.append((write["id"], body))
            else:
                self.record.add("probe", expected=None, **self.send(body | {"changes": []}))
            if saved and self.rng.random() < 0.05:
                old_id, old = self.rng.choice(saved[-500:])
                self.record.add("answer", id=old_id, **self.send(old))
                self.record.add("probe", expected="reused_number", **self.send(old | {"changes": [self.change()]}))
                self.record.add("probe", expected="skipped_number", **self.send(old | {"seq": seq + 10**6}))

    def source(self, ends: dict[str, int]) -> None:
        """A write is in the source from when it is recorded. Now and then the feed is slow to save one."""
        after = 0
        while not self.rest():
            backlog = self.name == SOURCES[0] and self.cluster.backlog_due.is_set()
            write = self.draw(0, *[{"op": "put", "key": "late", "tags": {"back": "1"}}] * backlog)
            changes = [change | {"offset": offset} for offset, change in enumerate(write["changes"], after + 1)]
            through = ends[self.name] = after + len(changes)
            self.record.add("write", **write | {"changes": [change | {"source": self.name} for change in changes]})
            time.sleep(random.uniform(0.3, 1.5) if random.random() < 0.003 else 0)
            if backlog:
                Writer(self.cluster, CLERK, 0, self.done).erase("late")
                self.cluster.backlog_due.clear()
                time.sleep(1.1)
            t0 = now()
            answer = self.send({"source": self.name, "after": after, "through": through, "changes": changes})
            if answer.get("error") == "wrong_offset" and answer["offset"] == through:
                last = self.position_at(through)  # An earlier attempt was saved.
                answer = {"status": 200, "first": last - len(changes) + 1, "last": last}
            self.record.add("answer", id=write["id"], t0=t0, **answer)
            after = through

    def erase(self, key: str) -> None:
        write = self.draw(0, {"op": "erase", "key": key})
        self.record.add("write", **write)
        answer = self.send({"writer": self.name, "seq": 1, "changes": write["changes"]})
        self.record.add("answer", id=write["id"], **answer)

    def position_at(self, offset: int) -> int:
        while True:
            _, answer = request(self.rng.choice(self.cluster.origins).host, "GET /v1/sources", timeout=1)
            for source in answer.get("sources", []):
                if (source["name"], source["offset"]) == (self.name, offset):
                    return int(source["position"])
            time.sleep(0.02)

    def java(self) -> None:
        """Hands the application bursts of up to 200 calls, whatever is still unanswered."""
        (node,) = self.cluster.of("writer")
        while not self.done.is_set():
            self.feed_java(node)
            if not self.done.is_set():  # It was closed for an upgrade, and opens once the old origins have gone.
                while self.cluster.origins[-1].checkout != node.checkout:
                    self.rest()
                self.cluster.start(node)

    def feed_java(self, node: Node) -> None:
        assert node.process and node.process.stdin
        checkout = node.checkout
        while node.checkout == checkout and not self.rest():
            for _ in range(200 if self.rng.random() < 0.01 else self.rng.randint(1, 8)):
                write = self.draw(invalid_share=0.01)
                self.record.add("write", **write)
                print(write["id"], *map(words, write["changes"]), sep="\t", file=node.process.stdin)
        node.life += 1  # It exits at the end of its input, once `close` has had every answer.
        node.process.stdin.close()
        node.process.wait()


def words(change: Change) -> str:
    tags = itertools.chain(*change.get("tags", {}).items())
    amount = [change["name"], str(change["by"])] if "by" in change else []
    return " ".join([change["op"], change["key"], *tags, *change.get("names", []), *amount])
