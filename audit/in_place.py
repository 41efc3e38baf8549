"""The upgrade in place with a larger table, a connector and a Writer, by the steps in docs/upgrading.md. It times the pauses."""

import itertools
import json
import subprocess
import time
from pathlib import Path
from typing import Iterable

from .cluster import sh
from .model import row_hash
from .move import Move, stop, wait
from .move_model import STREAMS, first_table
from .record import now
from .wire import HTTP_PORT, request

BALLAST_ROWS = 500_000  # The rig's, of about 1 KB. No write touches them.
PROBE = "probe"


class InPlace(Move):
    def note_rows(self, lines: Iterable[str], node: str) -> None:
        """Records the model's rows as a dump, and a digest of the others."""
        t0, modelled, rows, digest = now(), first_table(), {}, 0
        for row in map(json.loads, lines):
            if row.get("key") in modelled:
                rows[row["key"]] = row["tags"]
            elif row.get("key", PROBE) != PROBE:
                digest += row_hash(row["key"], row["tags"])
        self.record.add("ballast", node=node, digest=digest)
        if rows:
            self.record.add("dump", node=node, t0=t0, rows=rows, last=True)

    def dump(self, last: bool = False) -> None:
        if last:
            host = self.bidders[0][1]
            command = ["curl", "-sSf", "--noproxy", "*", "-o", "/run/dump.jsonl", f"http://{host}:{HTTP_PORT}/v1/dump"]
            subprocess.run(command, check=True)
            with open("/run/dump.jsonl") as lines:
                self.note_rows(lines, host)

    def probe(self) -> None:
        """Writes with no increment, which need no loaded table."""
        hosts = itertools.cycle(self.old.origins)
        for seq in itertools.count(1):
            body = {"writer": PROBE, "seq": seq, "changes": [{"op": "put", "key": PROBE, "tags": {"n": str(seq)}}]}
            while request(next(hosts), "POST /v1/changes", body, timeout=0.3)[0] != 200:
                time.sleep(0.02)
            self.record.add("probed")
            time.sleep(0.02)

    def restart_bidder(self, bidder: int) -> None:
        with self.bidding:
            side, host = self.bidders.pop(bidder)
        t0 = now()
        stop(side.nodes[host])
        side.ready(side.start("subscriber", int(host.split(".")[-1])))
        self.record.add("redeployed", t0=t0, snapshot_loads=request(host, "GET /v1/status")[1]["snapshot_loads"])
        with self.bidding:
            self.bidders[bidder] = side, host

    def play(self) -> None:
        side = self.old
        producer = self.start_kafka()
        sh(f"'{self.new.checkout}/bin/rig' table /run/ballast --rows {BALLAST_ROWS}")
        parts = sorted(Path("/run/ballast").glob("*.jsonl"))
        self.begin(side, *parts)
        self.note_rows(itertools.chain(*(part.open() for part in parts)), "the build")
        sh("rm -r /run/ballast")
        connector, finish_kafka, finish_writer = side.connector(), self.load(producer, STREAMS[1:]), self.writer(side)
        for bidder in (0, 1):
            self.move_bidder(bidder, side)
        self.background(self.bid)
        self.background(self.probe)
        time.sleep(20)

        self.step("upgrade the origins")
        finish_writer()
        stop(connector)
        origins, side.checkout = [side.nodes[host] for host in side.origins], self.new.checkout
        for origin in origins:
            origin.terminate()
        for origin in origins:
            origin.wait(60)
        side.ready(*(side.start("origin", number) for number in (1, 2, 3)))
        self.step("upgrade the connector and the Writer")
        side.connector()
        finish_writer = self.writer(side)
        wait(lambda: side.listed("feeds", "lag_ms").get("tags") in range(1000), "the new connector's proof")
        self.step("upgrade the relay and the bidders")
        stop(side.nodes[f"127.0.{side.net}.4"])
        side.ready(side.start("relay", 4))
        for bidder in (0, 1):
            self.restart_bidder(bidder)
        self.step("finish")
        self.end(side, finish_kafka, finish_writer)
