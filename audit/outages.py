"""Runs in which a whole role is gone, while rollouts, vetoes and rollbacks are under way."""

from contextlib import ExitStack, contextmanager

from .check_time import ALONE_S
from .cluster import Node, sh
from .record import now
from .scenarios import Run
from .wire import request

LINK = "3mbit"  # From each origin to the crowd.


class Outage(Run):
    def inflict(self, outage: ExitStack, kind: str, node: Node) -> None:
        """The fault lasts as long as the outage."""
        self.record.add("fault", fault=kind, node=node.name, publishing=self.pipeline.publishing.is_set())
        outage.enter_context(contextmanager(getattr(self.faults, kind))(node))

    def lacking(self, nodes: list[Node], position: int = 0) -> list[str]:
        """Those whose present process has not yet shown this position."""
        reads = [(node, self.record.last_read[node.name]) for node in nodes]
        return [node.name for node, read in reads if read["life"] != node.life or read["position"] < position]


class NoRelays(Outage):
    """Every relay is lost, each in its own way. The rest must get through a round of faults without them."""

    def round(self) -> None:
        relays = self.cluster.of("relay")
        with ExitStack() as outage:
            kinds = self.faults.rng.choices(["kill", "freeze", "wipe", "old_disk", "isolate", "mute"], k=len(relays))
            for kind, node in zip(kinds, relays):
                self.inflict(outage, kind, node)
            self.faults.pause(0, 4)
            self.strike([(kind, node.name) for kind, node in zip(kinds, relays)], set(relays))
            head = self.pipeline.cut()["position"]
            self.wait(lambda: self.lacking(self.cluster.subscribers, head))
        self.level()


class StandIns(NoRelays):
    """The same with 120 more hosts, which are more than the origins' links can feed."""

    def crowd_behind(self, position: int) -> list[str]:
        reads = [read for name, read in list(self.record.last_read.items()) if name.startswith("crowd")]
        return [read["node"] for read in reads if read["position"] < position] if reads else ["the crowd"]

    def strike(self, struck: list[tuple[str, str]], taken: set[Node]) -> None:
        self.faults.pause(5, 10)
        statuses = [request(origin.host, "GET /v1/status")[1] for origin in self.cluster.origins]
        self.record.add("line", waiting=sum(status.get("waiting_children", 0) for status in statuses))
        super().strike(struck, taken)
        head = self.pipeline.cut()["position"]
        self.wait(lambda: self.crowd_behind(head))

    def rounds(self) -> None:
        self.wait(lambda: self.crowd_behind(1))
        for origin in self.cluster.origins:
            tc = f"tc -n {origin.name}"
            sh(f"{tc} qdisc add dev eth0 root handle 1: htb; {tc} class add dev eth0 classid 1:1 htb rate {LINK}")
            for crowd in self.cluster.of("crowd"):
                sh(f"{tc} filter add dev eth0 parent 1: protocol ip u32 match ip dst {crowd.host} flowid 1:1")
        super().rounds()


class NoOrigins(Outage):
    """Every origin is lost, and then hosts restart on their own disks, old ones or empty ones. So may one relay."""

    def round(self) -> None:
        rng, cluster = self.faults.rng, self.cluster
        newest = self.pipeline.versions()[-1]["version"]
        self.wait(lambda: self.pipeline.versions()[-1]["version"] == newest and "another version", 120)
        self.faults.pause(0, rng.choice([0.1, 1, 3]))
        self.pipeline.versions()
        with ExitStack() as outage:
            kind = rng.choice(["kill", "freeze", "isolate"])
            for node in cluster.origins:
                self.inflict(outage, kind, node)
            self.faults.pause(0, 3)
            hosts = rng.sample(cluster.subscribers, rng.randint(1, len(cluster.subscribers)))
            with ExitStack() as restart:
                for node in hosts + rng.sample(cluster.of("relay"), rng.choice([0, 0, 1])):
                    self.inflict(restart, rng.choice(["kill", "terminate", "wipe", "wipe", "old_disk"]), node)
            t0 = now()
            while hosts:
                self.stop_readers.wait(0.1)
                for node in list(hosts):
                    if (ready := not self.lacking([node])) or now() > t0 + 1.5 * ALONE_S:
                        self.record.add("started_alone", node=node.name, life=node.life, t0=t0, ready=ready)
                        hosts.remove(node)
        self.level()
