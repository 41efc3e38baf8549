"""One run: starts a cluster, keeps it under load through rounds of faults or an upgrade, and lets it settle."""

import signal
import threading
import time
import traceback
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Callable

from . import backups, feed
from .check_time import FRESH_S
from .cluster import TABLE_SERVER, Cluster, Node, Traits
from .faults import CUTS, DISK, LOSE_A_DISK, NETWORK, OF_MANY, POWER, PROCESS, SICKNESS, Fault, Faults
from .model import TOTAL
from .pipeline import Pipeline
from .readers import Reader
from .record import Event, now
from .wire import request
from .writers import NAMED, SOURCES, Writer

RECOVERY_S = 60
ALL = PROCESS + DISK + NETWORK
THREE_REGIONS = Traits(origins=5, relays=3, regions=("default", "east", "west"))
FOUR_HOSTS = Traits(sidecars=4, agents=("sidecar-1", "sidecar-2"))
BIDDER = replace(FOUR_HOSTS, sidecars=2, embeds_tables=True)
BIDDER_AGENT = replace(BIDDER, agents=("sidecar-1", "embedded-1"), origins=1)  # Leaves the cores to the hosts.
OF_HOSTS = ["reslice", "reslice", "reboot", "fill_share", "give_up_table"]


@dataclass(frozen=True)
class Scenario:
    faults: list[str]
    victims: tuple[str, ...] = ("leader", "leader", "origin", "origin", "relay", "sidecar", "sidecar", "embedded")
    step: Callable[[Pipeline], None] = Pipeline.step
    seconds: int = 75
    outages: tuple[float, ...] = (0, 0.5, 2, 4, 7)
    rows: int = 10_000
    flags: dict[str, str] = field(default_factory=dict)
    upgrade: signal.Signals | None = None
    one_by_one: bool = False
    traits: Traits = Traits()

    def placed(self) -> "Scenario":
        """The same on four table servers, which get as many faults as the origins."""
        more = [TABLE_SERVER for victim in self.victims if victim in ("leader", "origin")]
        return replace(self, victims=(*self.victims, *more), traits=replace(self.traits, table_servers=4))


SCENARIOS = {
    "calm": Scenario([], step=Pipeline.gentle_step, seconds=30),
    "mixed": Scenario(ALL),
    "origins": Scenario(PROCESS + NETWORK, ("leader", "leader", "origin")),
    "disks": Scenario(DISK + ["kill", "kill_all", "isolate"]),
    "relays": Scenario([kind for kind in ALL if kind != "split"], ("relay",), Pipeline.gentle_step),
    "vetoes": Scenario(PROCESS + NETWORK, step=Pipeline.step_with_vetoes),
    # With the log gone, nothing could tell whether a write that timed out was saved. So the Writer never gives up.
    "short-log": Scenario(ALL, outages=(2, 6, 12, 20), flags={"origin": "--log-retention 3s", "writer": "600"}),
    "slow-bulk": Scenario(ALL, rows=40_000, flags={"sidecar": "--bulk-budget 2MB"}),
    "rerun": Scenario(PROCESS + NETWORK, ("leader", "leader", "origin"), seconds=40, outages=(0, 0.5, 2)),
    "five": Scenario(PROCESS + NETWORK + ["wipe", "old_disk"], ("leader", "origin"), traits=Traits(origins=5)),
    "power": Scenario(POWER * 2 + SICKNESS + ["freeze", "isolate"], traits=Traits(real_disks=True)),
    "odd-rows": Scenario(ALL, traits=Traits(odd_rows=True)),
    "erasure": Scenario(ALL, traits=Traits(erasures=True)),
    "restore": Scenario(PROCESS + NETWORK, seconds=20, traits=Traits(erasures=True)),
    "sick": Scenario([], traits=Traits(real_disks=True, paced_origins=True)),
    "origin-reads": Scenario(["stutter"], ("leader", "origin"), Pipeline.gentle_step, seconds=20, outages=(2,)),
    "deploy": Scenario([], seconds=15),
    "members": Scenario(
        [*PROCESS, *NETWORK, *["wipe", "old_disk", "amnesia", "first_flags"] * 2], seconds=120, traits=Traits(spares=3)
    ),
    "members-short-log": Scenario(
        [*PROCESS, *CUTS, "wipe", "old_disk"],
        step=Pipeline.step_with_vetoes,
        seconds=120,
        flags={"origin": "--log-retention 3s", "writer": "600"},
        traits=Traits(spares=3, erasures=True),
    ),
    "members-calm": Scenario([], step=Pipeline.gentle_step, seconds=60, outages=(2,), traits=Traits(spares=3)),
    "regions": Scenario([], step=Pipeline.gentle_step, seconds=100, rows=40_000, traits=THREE_REGIONS),
    "regions-calm": Scenario([], step=Pipeline.gentle_step, seconds=900, traits=THREE_REGIONS),
    "regions-mixed": Scenario(PROCESS + CUTS + ["wipe", "old_disk"], traits=THREE_REGIONS),
    "regions-members": Scenario([], step=Pipeline.gentle_step, traits=replace(THREE_REGIONS, origins=3, spares=3)),
    "no-relays": Scenario(PROCESS + NETWORK + ["wipe", "old_disk"], step=Pipeline.step_with_vetoes),
    "stand-ins": Scenario(
        ["kill", "freeze", "stutter", "wipe", *CUTS],
        ("leader", "origin", "crowd"),
        rows=1000,
        traits=Traits(crowds=3),
    ),
    "no-origins": Scenario([], step=Pipeline.step_with_vetoes, seconds=120, traits=Traits(names_relays=True)),
    "tables-calm": Scenario([], seconds=45, traits=FOUR_HOSTS),
    "tables": Scenario(ALL + OF_HOSTS, seconds=120, traits=FOUR_HOSTS),
    "tables-hosts": Scenario(
        [*OF_HOSTS, "kill", "terminate", "freeze", "kill_starting", "wipe", "old_disk", "damage", "full", "isolate"],
        outages=(0, 0, 1, 4),
        seconds=120,
        traits=FOUR_HOSTS,
    ),
    "tables-alone": Scenario(["kill", "reslice", "reboot", "wipe", "old_disk"], seconds=100, traits=FOUR_HOSTS),
    "tables-chains": Scenario(["kill", "wipe", "wipe", "old_disk", *OF_HOSTS], seconds=180, traits=FOUR_HOSTS),
    "tables-clocks": Scenario(
        [*PROCESS, "kill_all", "isolate", "wipe", "old_disk"],
        ("leader", "leader", "origin", "sidecar"),
        seconds=120,
        traits=replace(FOUR_HOSTS, fast_clocks=("origin-1", "relay-1", "sidecar-2", "sidecar-3")),
    ),
    "tables-uplinks": Scenario([], seconds=20, traits=FOUR_HOSTS),
    "tables-regions": Scenario(
        [*PROCESS, *CUTS, *OF_HOSTS, *["wipe", "old_disk"] * 2],
        seconds=120,
        traits=replace(THREE_REGIONS, sidecars=4, agents=FOUR_HOSTS.agents),
    ),
    "watched-calm": Scenario([], seconds=45, traits=BIDDER),
    "watched": Scenario([*ALL, *OF_HOSTS, "exhaust_heap"], seconds=120, traits=BIDDER),
    "watched-hosts": Scenario(
        [*OF_HOSTS, *["exhaust_heap"] * 4, "terminate", "freeze", "wipe", "old_disk", "full", "isolate"],
        outages=(0, 1, 4, 10),
        seconds=120,
        traits=BIDDER_AGENT,
    ),
    "watched-leaders": Scenario(
        [*["kill"] * 4, "terminate", "freeze", "stutter", "isolate", "mute", "deafen", "reset_links"],
        outages=(0, 0.1, 0.3, 2),
        seconds=120,
        traits=BIDDER,
    ),
    "watched-vetoes": Scenario(
        ["kill", "kill", "terminate", "freeze", "isolate", "reslice", "wipe", "old_disk", "exhaust_heap"],
        outages=(0, 0, 1, 6),
        seconds=120,
        traits=BIDDER_AGENT,
    ),
    "watched-short-log": Scenario(
        ["kill", "reslice", "fill_share", *["freeze", "isolate"] * 2],
        outages=(4, 12, 25),
        seconds=120,
        flags={"origin": "--log-retention 8s"},
        traits=BIDDER,
    ),
    "watched-caps": Scenario(
        ["kill", "reslice", "freeze", "isolate", "exhaust_heap"],
        seconds=120,
        flags={
            "sidecar": "--memory-cap default=24MB --memory-cap spend=16MB",
            "embedded": "cap.default=24000000 cap.spend=12000000",
        },
        traits=BIDDER_AGENT,
    ),
    "watched-power": Scenario(POWER * 2 + SICKNESS, seconds=120, traits=replace(BIDDER, real_disks=True)),
    "watched-rot": Scenario(["rot", "rot", "rot", "kill"], outages=(0, 4), seconds=100, traits=BIDDER_AGENT),
    "watched-alone": Scenario(["kill", "reslice", "old_disk", "exhaust_heap"], seconds=100, traits=BIDDER_AGENT),
    "watched-regions": Scenario(
        PROCESS + CUTS, seconds=100, traits=replace(BIDDER, origins=5, relays=3, regions=THREE_REGIONS.regions)
    ),
    # The table is larger than the log that a subscriber misses meanwhile, or else it might rightly load a snapshot.
    "upgrade": Scenario(ALL, seconds=20, rows=40_000, upgrade=signal.SIGTERM),
    "upgrade-killed": Scenario(ALL, seconds=30, rows=40_000, upgrade=signal.SIGKILL),
    "upgrade-rolling": Scenario(ALL, seconds=20, rows=40_000, upgrade=signal.SIGTERM, one_by_one=True),
    "upgrade-odd-rows": Scenario(ALL, seconds=20, rows=40_000, upgrade=signal.SIGTERM, traits=Traits(odd_rows=True)),
}


class Run:
    cluster_type = Cluster

    def __init__(self, name: str, seed: int, folder: Path, tested: Path, first: Path) -> None:
        self.scenario, self.seed = SCENARIOS[name], seed
        flags = {"writer": "4"} | self.scenario.flags
        self.cluster = self.cluster_type(folder, first, tested, self.scenario.rows, flags, self.scenario.traits)
        self.record = self.cluster.record
        self.faults, self.pipeline = Faults(self.cluster, seed), Pipeline(self.cluster, seed)
        self.stop_pipeline, self.stop_writers, self.stop_readers = (threading.Event() for _ in range(3))
        subscribers = [node.name for node in self.cluster.subscribers]
        self.record.add("run", scenario=name, seed=seed, subscribers=subscribers, unix=time.time())

    def guarded(self, job: Callable[..., None], *args: object) -> None:
        try:
            job(*args)
        except Exception:
            self.record.add("stalled", error=traceback.format_exc())

    def spawn(self, job: Callable[..., None], *args: object) -> threading.Thread:
        thread = threading.Thread(target=self.guarded, args=(job, *args), daemon=True)
        thread.start()
        return thread

    def wait(self, missing: Callable[[], object], seconds: int = RECOVERY_S) -> None:
        deadline = now() + seconds
        while what := missing():
            if now() > deadline:
                raise TimeoutError(f"after {seconds} s, still waiting for {what}. Statuses: {self.statuses()}")
            time.sleep(0.1)

    def statuses(self) -> list[object]:
        return [request(node.host, "GET /v1/status")[1] for node in self.cluster.servers]

    def unready(self, *roles: str) -> list[str]:
        return [node.name for node in self.cluster.of(*roles) if request(node.host, "GET /readyz")[0] != 200]

    def level(self) -> None:
        """Waits until every server is ready, and every subscriber is counted and has the live version and the head."""
        t0 = now()
        self.wait(lambda: self.unready("origin", "relay", TABLE_SERVER))
        head = self.pipeline.ask("POST /v1/read", {"keys": [TOTAL]})

        def lagging() -> list[str]:
            live = [e["name"] for e in self.pipeline.ask("GET /v1/fleet")["subscribers"] if e["state"] == "live"]
            reads = [self.record.last_read.get(name) for name in live]
            recent = [read for read in reads if read and read["t0"] > t0]
            level = [r["node"] for r in recent if r["position"] >= head["position"] and r["version"] >= head["version"]]
            return [node.name for node in self.cluster.subscribers if node.name not in level]

        self.wait(lagging)
        self.record.add("level", t0=t0)

    def round(self) -> None:
        self.strike([], set())
        self.level()

    def strike(self, struck: list[tuple[str, str]], taken: set[Node]) -> None:
        """Up to three faults overlap, besides those that have `struck` and `taken` some nodes already.

        No node has two but for cuts, and at most one disk is lost."""
        rng, cluster, t0 = self.faults.rng, self.cluster, now()
        lasting: list[Fault] = []
        for _ in range(rng.choice([1, 1, 2, 2, 3]) if self.scenario.faults else 0):
            kind, role = rng.choice(self.scenario.faults), rng.choice(self.scenario.victims)
            node = rng.choice(cluster.of(role) or cluster.origins)
            node = (role == "leader" and cluster.leader()) or node
            if kind == ("damage" if node.role == "origin" else "amnesia"):
                kind = "wipe"
            if kind == "amnesia" and len(cluster.origins) < 3:
                kind = "wipe"
            needs = set() if kind in CUTS else set(cluster.of(node.role)) if kind in OF_MANY else {node}
            needs = set(cluster.servers) if kind == "blackout" else needs
            if needs & taken or (kind in LOSE_A_DISK and any(earlier in LOSE_A_DISK for earlier, _ in struck)):
                continue
            if rng.random() < 0.5 and self.pipeline.publishing.wait(2):
                self.faults.pause(0.2, 0.8)
            self.record.add("fault", fault=kind, node=node.name, publishing=self.pipeline.publishing.is_set())
            taken |= needs
            struck.append((kind, node.name))
            lasting.append(getattr(self.faults, kind)(node))
            next(lasting[-1])
            self.faults.pause(0, 1)
        time.sleep(rng.choice(self.scenario.outages))
        for fault in rng.sample(lasting, len(lasting)):
            next(fault, None)
            self.faults.pause(0, 0.5)
        self.record.add("round", t0=t0, faults=struck)

    def rounds(self) -> None:
        t0 = now()
        while now() < t0 + self.scenario.seconds:
            self.round()

    def replace(self, nodes: list[Node], number: signal.Signals) -> None:
        self.record.add("fault", fault="upgrade", node=nodes[0].name, publishing=self.pipeline.publishing.is_set())
        with self.faults.down(*nodes, number=number):
            for node in nodes:
                node.checkout = self.cluster.tested

    def stored(self) -> Event:
        fields = ("version", "id", "state", "rollback_of", "snapshot_bytes")
        versions = [[version[field] for field in fields] for version in self.pipeline.versions()]
        cuts = [[cut["name"], cut["position"]] for cut in self.pipeline.ask("GET /v1/cuts")["cuts"]]
        return {"versions": versions, "cuts": sorted(cuts)}

    def upgrade(self, number: signal.Signals) -> None:
        """In place, as docs/upgrading.md has it: the origins, then relays, then subscribers."""
        cluster = self.cluster
        time.sleep(20)
        with self.pipeline.turn:
            # A subscriber may load a snapshot if no deltas lead from its checkpoint. Give it a recent one, and a delta.
            self.pipeline.refresh(1, ["--wait"])
            time.sleep(12)
            self.pipeline.gentle_step()
            self.wait(self.rolling)
            (writer,) = cluster.of("writer")
            writer.checkout = cluster.tested
            assert writer.process
            writer.process.wait(60)
            cut, before, t0 = self.pipeline.cut(), self.stored(), now()
            for group in [[origin] for origin in cluster.origins] if self.scenario.one_by_one else [cluster.origins]:
                self.replace(group, number)
                stopped = now()
                self.wait(lambda: self.unready("origin"))
            self.record.add("upgraded", before=before, after=self.stored())
            self.pipeline.insist(lambda origin: Reader(cluster, origin).export(cut["position"]))
            time.sleep(max(0, stopped + 2 * FRESH_S - now()))
            for node in cluster.of("relay"):
                self.replace([node], number)
                self.wait(lambda: request(node.host, "GET /readyz")[0] != 200 and node.name)
            orphaned = None if self.scenario.one_by_one else now()
            time.sleep(FRESH_S + 2)
            for node in cluster.subscribers:
                self.record.add("left_old", node=node.name, t0=stopped, orphaned=orphaned)
                self.replace([node], number)
                self.wait(lambda: self.record.last_read[node.name]["life"] != node.life and node.name)
            self.level()
            time.sleep(1)
            self.record.add("no_snapshots", t0=t0)
            self.pipeline.rollback()  # To a table that the old release stored.

    def rolling(self) -> list[Event]:
        return [version for version in self.pipeline.versions() if version["state"] in ("queued", "rolling")]

    def keep_publishing(self) -> None:
        while not self.stop_pipeline.wait(0.5):
            with self.pipeline.turn:
                self.scenario.step(self.pipeline)

    def finish(self, stop: threading.Event, threads: list[threading.Thread]) -> None:
        stop.set()
        self.wait(lambda: any(thread.is_alive() for thread in threads) and "the clients to finish")

    def play(self) -> None:
        try:
            self.stages()
        except TimeoutError:  # Only the log can place the writes that had no answer, so that the rest can be checked.
            for origin in self.cluster.origins:
                Reader(self.cluster, origin).recent_log(10**9)
                Reader(self.cluster, origin).set_aside()
            raise
        finally:  # A process that waits for a hung disk would outlive the run.
            for disk in (node.disk for node in self.cluster.nodes if node.disk):
                disk.thaw()

    def stages(self) -> None:
        cluster = self.cluster
        for node in cluster.servers + cluster.of("writer", "crowd"):
            cluster.start(node)
        polled = [Reader(cluster, node) for node in cluster.of("origin", "spare", "sidecar")]
        readers = [self.spawn(job, self.stop_readers) for each in polled for job in (each.poll, each.keep_dumping)]
        self.wait(lambda: self.unready("origin"))
        self.pipeline.first()
        ends = dict.fromkeys(SOURCES, -1)
        jobs = {"java": Writer.java} | dict.fromkeys(NAMED, Writer.named)
        jobs |= dict.fromkeys(SOURCES, lambda writer: writer.source(ends))
        writers = [self.spawn(job, Writer(cluster, name, self.seed, self.stop_writers)) for name, job in jobs.items()]
        self.level()
        publisher = self.spawn(self.keep_publishing)
        cluster.place("default")
        for node in cluster.servers:
            self.faults.copy_disk(node)
        if self.scenario.upgrade:
            self.upgrade(self.scenario.upgrade)
        readers.append(self.spawn(feed.prove, cluster, ends, self.scenario.seconds / 3, self.stop_readers))
        backer = self.spawn(backups.keep_taking, cluster, self.stop_pipeline)
        t0 = now()
        self.rounds()
        if self.scenario.victims == ("relay",):
            self.record.add("no_snapshots", t0=t0)
        self.finish(self.stop_pipeline, [publisher, backer])
        if self.scenario.step == Pipeline.step_with_vetoes:
            self.pipeline.gentle_step()
        self.finish(self.stop_writers, writers)
        self.settle()
        self.finish(self.stop_readers, readers)

    def settle(self) -> None:
        """With nothing left to change, reads the whole table from every node and the whole log from every origin."""
        self.wait(self.rolling, 150)
        self.level()
        cut = self.pipeline.cut()
        for reader in [Reader(self.cluster, node) for node in self.cluster.origins]:
            self.wait(lambda: reader.export(cut["position"]) is None and f"an export from {reader.node.name}")
            self.wait(lambda: not reader.recent_log(cut["position"]) and f"the log of {reader.node.name}")
            self.wait(lambda: not reader.set_aside() and f"what {reader.node.name} has set aside")
        self.wait(lambda: not backups.take(self.cluster, None) and "a backup")
        for node in self.cluster.of("sidecar"):
            Reader(self.cluster, node).dump()
        self.wait(lambda: [n.name for n in self.cluster.subscribers if self.record.last_dump[n.name] < cut["t0"]])
        self.record.add("end", version=cut["version"], position=cut["position"])
