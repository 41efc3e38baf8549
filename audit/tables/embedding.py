"""Runs with a bidder that embeds and watches its tables, uneven traffic, a rate limit, and builds that it vetoes."""

import itertools
import threading
import time

from ..model import Change
from ..record import FAT, now
from .bursts import Bursts, JavaBursts, Sender
from .fleet import BUILT, call
from .run import LASTING, Alone, Hosts, LostRegions, Tables
from .writers import Writer


class Watched(Tables):
    writer_type = Bursts

    def start_writers(self) -> list[threading.Thread]:
        self.pipelines["spend"].ask("POST /v1/tables/spend/limits?max_writer_rate=500")
        sender = Sender(self.cluster)
        self.spawn(sender.keep_answers)
        writers = [JavaBursts(self.cluster, table, "java", self.seed) for table in LASTING]
        return super().start_writers() + [self.spawn(each.pipeline, sender, self.stop_writers) for each in writers]


class WatchedHosts(Watched, Hosts):
    pass


class WatchedAlone(Watched, Alone):
    pass


class WatchedRegions(Watched, LostRegions):
    pass


class Vetoes(WatchedHosts):
    def rounds(self) -> None:
        for table in BUILT:
            self.pipelines[table].vetoed_share = 0.4
        super().rounds()


class Leaders(Watched):
    """One leader after another fails, and nothing waits for the hosts in between."""

    def round(self) -> None:
        fleet, faults = self.cluster, self.faults
        for _ in range(6):
            self.wait(lambda: [node.name for node in fleet.origins if call(node, "GET /readyz")[0] != 200])
            kind, outage = faults.rng.choice(self.scenario.faults), faults.rng.choice(self.scenario.outages)
            t0, node = now(), fleet.leader() or fleet.origins[0]
            self.hit(node, faults, kind, outage)
            faults.pause(0, 2)
            self.record.add("round", t0=t0, faults=[(kind, node.name)])
        self.level()


class Caps(Watched):
    """In each round a table outgrows the hosts' memory caps, one host has a fault, and the table shrinks again."""

    numbers = itertools.count(1)

    def save(self, table: str, changes: list[Change]) -> None:
        writer, t0 = Writer(self.cluster, table, f"fat{next(self.numbers)}", self.seed), now()
        write_id = f"{table} {writer.name} 1"
        changes = writer.changes_of(write_id) + changes
        answer = writer.send({"writer": writer.name, "seq": 1, "changes": changes})
        writer.note("write", id=write_id, t0=t0, changes=changes, answer=answer)

    def round(self) -> None:
        rng = self.faults.rng
        table, keys = rng.choice(["default", "spend"]), [f"u{number}" for number in rng.sample(range(1000), 260)]
        self.record.add("swell", table=table)
        for some in (keys[start::13] for start in range(13)):
            fat = {"op": "set_tags", "tags": {"t1": FAT, "t2": FAT}, "ttl": f"{rng.choice([4, 60, 60])}s"}
            self.save(table, [fat | {"key": key} for key in some])
        time.sleep(3)
        self.hit(rng.choice(self.cluster.subscribers), self.faults, rng.choice(self.scenario.faults), 1)
        self.faults.pause(0, 6)
        self.save(table, [{"op": "remove_tags", "key": key, "names": ["t1", "t2"]} for key in keys])
        self.level()


WATCHED: dict[str, type[Watched]] = {
    "watched-hosts": WatchedHosts,
    "watched-short-log": WatchedHosts,
    "watched-rot": WatchedHosts,
    "watched-alone": WatchedAlone,
    "watched-regions": WatchedRegions,
    "watched-vetoes": Vetoes,
    "watched-caps": Caps,
    "watched-leaders": Leaders,
}
