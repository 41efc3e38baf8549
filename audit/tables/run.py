"""One run: four tables under load, through rounds of faults."""

import itertools
import os
import threading
import time
import uuid
from pathlib import Path

from ..check_time import ALONE_S
from ..cluster import TABLE_SERVER, Node, sh
from ..model import MARK
from ..record import Event, now
from ..regions import set_apart, start_delaying
from ..scenarios import Run
from ..writers import SOURCES
from .fleet import BUILT, Fleet, FleetFaults, call
from .readers import Reader, overreach
from .writers import Client, Pipeline, Writer

LASTING = [*BUILT, "spend"]
KEEPERS = ("origin", "relay", "sidecar", TABLE_SERVER)
WATCHED = ["default", "ids", "default", "ids", "temp", "default"]  # At each host in turn.


def open_files(node: Node) -> list[str]:
    """Deleted ones too."""
    assert node.process
    return [os.path.realpath(link) for link in Path(f"/proc/{node.process.pid}/fd").iterdir()]


def lags(read: Event | None, head: Event, moment: str, since: float) -> bool:
    if not read or read[moment] < since or read.get("staleness_ms", 0) not in range(5000):
        return True
    return any(read[field] < head[field] for field in ("version", "position"))


class Tables(Run):
    cluster_type = Fleet
    cluster: Fleet
    faults: FleetFaults
    chained = False
    writer_type = Writer

    def __init__(self, name: str, seed: int, folder: Path, tested: Path, first: Path) -> None:
        super().__init__(name, seed, folder, tested, first)
        fleet = self.cluster
        fleet.prepare()
        self.faults = FleetFaults(fleet, seed)
        self.pipelines = {table: Pipeline(fleet, table, "pipeline", seed) for table in LASTING}
        self.callers = [Reader(fleet, node, "http") for node in fleet.of("origin", "sidecar")]
        self.attached = [Reader(fleet, node, via) for node in fleet.agents for via in fleet.readers]
        self.embedded = [Reader(fleet, node, "view") for node in fleet.of("embedded")]
        self.watches = [(Reader(fleet, node, "watch"), table) for node, table in zip(fleet.of("sidecar") * 3, WATCHED)]

    @property
    def viewers(self) -> list[Reader]:
        return self.callers + self.attached + self.embedded

    def create(self, client: Client) -> str:
        placed = self.cluster.traits.table_servers and client.table not in BUILT  # The others are placed in use.
        builds = str(client.table in BUILT).lower() + "&placed=true" * bool(placed)
        (answer,) = client.ask(f"POST /v1/tables/{client.table}?builds={builds}&id={uuid.uuid4()}")
        client.note("created")
        return str(answer["log_id"])

    def keep_dropping(self) -> None:
        """The last table of the name stays."""
        for number in itertools.count(1):
            writer = Writer(self.cluster, f"temp#{number}", "http", self.seed)
            log_id, written, tailed = self.create(writer), threading.Event(), threading.Event()
            writing, tailing = self.spawn(writer.write, written), self.spawn(writer.tail, tailed)
            last = self.stop_writers.wait(writer.rng.uniform(3, 25))
            self.finish(written, [writing])
            self.finish(tailed, [tailing])
            if last:
                return
            t0 = now()
            writer.order(f"DELETE /v1/tables/temp?log_id={log_id}", final=(200, 404))
            writer.note("dropped", t0=t0)

    def drop_for_good(self) -> None:
        """The table must leave every disk and reader, also of the nodes that are down at the time."""
        fleet, client = self.cluster, Client(self.cluster, "temp", "drop", self.seed)
        with self.faults.down(*(node for role in KEEPERS for node in fleet.of(role)[1:2])):
            client.order("DELETE /v1/tables/temp", final=(200, 404))
        places = [f"{node.dir}/tables/temp*" for node in fleet.servers] + ["/run/shared/*/temp.table"]
        self.wait(lambda: sh(f"find {' '.join(places)} -type f -size +0 2>/dev/null || true"))
        self.wait(lambda: sh(f"grep -lsF {MARK} /run/shared/*/temp.table.new || true"))
        self.wait(lambda: [name for node in fleet.servers for name in open_files(node) if "/tables/temp" in name])
        readers = [each for each in self.viewers if "temp" in each.latest]
        self.wait(lambda: [(each.node.name, each.via) for each in readers if each.latest["temp"]["t0"] > now() - 3])

    def level(self, tables: list[str] = LASTING) -> None:
        """Waits until every reader has the live version and the head of each table, and says that it is fresh."""
        t0 = now()
        self.wait(lambda: [node.name for node in self.cluster.of(TABLE_SERVER) if call(node, "GET /readyz")[0] != 200])
        heads = {table: Client(self.cluster, table, "level", self.seed).head() for table in tables}
        pairs = [(each, table) for each in self.viewers for table in each.tables if table in tables]
        self.wait(lambda: [(r.node.name, r.via, t) for r, t in pairs if lags(r.latest.get(t), heads[t], "t0", t0)])
        for node in self.cluster.of("sidecar"):
            self.record.add("status", node=node.name, tables=call(node, "GET /v1/status")[1][0].get("tables", {}))
        self.record.add("level", t0=t0)

    def level_watches(self) -> None:
        """Once nothing is written, even the slowest watcher must reach the head, and say that it is fresh."""
        t0, heads = now(), {table: self.pipelines[table].head() for table in LASTING}
        ways = itertools.product(self.cluster.of("embedded"), ["watch", "watch-small", "watch-slow"], LASTING)
        watches = self.watches + [(Reader(self.cluster, node, via), table) for node, via, table in ways]
        due = [(each, table) for each, table in watches if table in LASTING and table in each.tables]
        self.wait(lambda: [(w.node.name, w.via, t) for w, t in due if lags(w.latest.get(t), heads[t], "t1", t0)])

    def start_writers(self) -> list[threading.Thread]:
        names = itertools.product(LASTING, ("http", *SOURCES))
        writers = [self.writer_type(self.cluster, table, name, self.seed) for table, name in names]
        return [self.spawn(each.write, self.stop_writers) for each in writers] + [self.spawn(self.keep_dropping)]

    def statuses(self) -> list[object]:
        return [call(node, "GET /v1/status")[1][0] for node in self.cluster.servers]

    def play(self) -> None:
        fleet, stop_tails = self.cluster, threading.Event()
        if fleet.traits.regions:
            set_apart(fleet, self.seed)
        for node in fleet.servers:
            fleet.start(node)
        for table in LASTING[1:]:
            self.create(self.pipelines[table])
        dumpers = [Reader(fleet, node, "dump") for node in fleet.of("sidecar")]
        jobs = [each.poll for each in self.callers] + [each.attach for each in self.attached]
        readers = [self.spawn(job, self.stop_readers) for job in jobs + [each.keep_dumping for each in dumpers]]
        readers += [self.spawn(each.watch, table, self.stop_readers) for each, table in self.watches]
        readers.append(self.spawn(overreach, fleet, self.stop_readers))
        for table in BUILT:
            self.pipelines[table].first()
        tails = [self.spawn(pipeline.tail, stop_tails) for pipeline in self.pipelines.values()]
        writers = self.start_writers()
        try:
            self.level()
            publishers = [self.spawn(self.keep_refreshing, self.pipelines[table]) for table in BUILT]
            for table in BUILT:
                fleet.place(table, "--credentials=/run/pki/admin")
            for node in fleet.servers if self.scenario.faults else []:
                self.faults.copy_disk(node)
            self.rounds()
            self.finish(self.stop_pipeline, publishers)
            self.finish(self.stop_writers, writers)
            for pipeline in self.pipelines.values():
                self.wait(lambda: [v for v in pipeline.versions() if v["state"] in ("queued", "rolling")], 150)
                pipeline.export(pipeline.ask("POST /v1/cuts")[0]["position"])
            self.level([*LASTING, "temp"])
            self.level_watches()
            for dumper in dumpers:
                self.wait(lambda: [table for table in dumper.tables if not dumper.dump(table)])
            for node in fleet.subscribers:  # Its status says so only until it has loaded the version another way.
                for line in (fleet.folder / f"{node.name}.log").read_text().splitlines():
                    if "digest does not match" in line:
                        self.record.add("mismatch", node=node.name, line=line)
            self.drop_for_good()
            self.record.add("end")
        finally:  # So that the record of a run that has stalled can be checked too.
            self.stop_pipeline.set()
            self.finish(self.stop_readers, readers)
            self.finish(self.stop_writers, writers)
            self.finish(stop_tails, tails)
            for pipeline in self.pipelines.values():
                pipeline.versions()

    def keep_refreshing(self, pipeline: Pipeline) -> None:
        while not self.stop_pipeline.wait(0.2):
            pipeline.step(self.chained)
        if pipeline.vetoed_share:
            pipeline.end_soundly()

    def hit(self, node: Node, faults: FleetFaults, kind: str, outage: float) -> None:
        self.record.add("fault", fault=kind, node=node.name)
        for _ in getattr(faults, kind)(node):
            time.sleep(outage)


class Chains(Tables):
    chained = True


class Hosts(Tables):
    """Every host has one fault after another, and has often not recovered from the last."""

    def torment(self, node: Node, seed: int) -> None:
        faults, until = FleetFaults(self.cluster, seed), now() + 40
        faults.tables = self.faults.tables
        while now() < until:
            self.hit(node, faults, faults.rng.choice(self.scenario.faults), faults.rng.choice(self.scenario.outages))
            faults.pause(1, 12)

    def round(self) -> None:
        for each in [self.spawn(self.torment, n, self.faults.rng.getrandbits(32)) for n in self.cluster.subscribers]:
            each.join()
        self.level()


class Alone(Tables):
    """Every host has two faults while it is cut off, or while all origins are down, and waits until it may serve."""

    def round(self) -> None:
        fleet, faults = self.cluster, self.faults
        time.sleep(10)
        links = (fleet.subscribers, fleet.nodes), (fleet.nodes, fleet.subscribers)
        with faults.dropping(*links) if faults.rng.random() < 0.6 else faults.down(*fleet.origins):
            for node in fleet.subscribers:
                # The first cannot take its readers' tables over, and has only an older state to start from.
                drawn = faults.rng.choices(self.scenario.faults, k=2)
                for kind in ["old_disk", "reslice"] if node is fleet.agents[0] else drawn:
                    self.hit(node, faults, kind, 0)
            time.sleep(ALONE_S + 12)
        self.level()


class SlowUplinks(Tables):
    """Every host restarts while what it sends takes long to arrive, and what it is sent does not."""

    def round(self) -> None:
        hosts = self.cluster.subscribers
        self.record.add("fault", fault="slow_uplink", node=hosts[0].name)
        with self.faults.down(*hosts):
            sh(
                ";".join(
                    f"ip rule add iif {node.name} to {n.host} table 7" for node in hosts for n in self.cluster.servers
                )
            )
        time.sleep(30)
        sh("ip rule flush table 7")
        self.level()

    def rounds(self) -> None:
        start_delaying(self.seed, 0.6)
        super().rounds()


class LostRegions(Tables):
    """Each round first cuts off or kills the leader's region."""

    kinds = itertools.cycle(["cut_region", "kill_region"])

    def round(self) -> None:
        self.hit(self.cluster.leader() or self.cluster.origins[0], self.faults, next(self.kinds), 10)
        self.level()
        super().round()


SCRIPTED: dict[str, type[Tables]] = {
    "tables-chains": Chains,
    "tables-hosts": Hosts,
    "tables-alone": Alone,
    "tables-regions": LostRegions,
    "tables-uplinks": SlowUplinks,
}
