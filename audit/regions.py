"""Five origins in three regions, with a round trip of 200 ms between any two, and one packet in a thousand lost."""

import itertools
import subprocess
import sys
import time

from .cluster import Cluster, sh
from .distance import DEVICE
from .members import Members
from .record import now
from .stories import Story
from .wire import HTTP_PORT, request

ONE_WAY_S = 0.1
OUTAGE_S = 12


def start_delaying(seed: int, seconds: float) -> None:
    """Delays the packets that a rule sends to routing table 7."""
    sh(
        f"""ip tuntap add {DEVICE} mode tun; ip link set {DEVICE} txqueuelen 20000 up
        sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.{DEVICE}.rp_filter=0
        ip route add default dev {DEVICE} table 7"""
    )
    subprocess.Popen([sys.executable, "-m", "audit.distance", str(seed), str(seconds)], start_new_session=True)


def set_apart(cluster: Cluster, seed: int) -> None:
    start_delaying(seed, ONE_WAY_S)
    for sender, receiver in itertools.permutations(cluster.nodes, 2):
        if sender.region != receiver.region:
            sh(f"ip rule add iif {sender.name} to {receiver.host} table 7")
    for region in cluster.traits.regions:
        hosts = ",".join(node.host for node in cluster.nodes if node.region == region)
        # Tables travel between nodes, and in full packets. Pulses and most of the log do not.
        rule = f"iif {DEVICE} ip daddr {{{hosts}}} th sport != {HTTP_PORT} th dport != {HTTP_PORT} ip length > 1200"
        sh(f"nft 'table ip to_{region} {{ chain c {{ type filter hook forward priority 0; {rule} counter; }}; }}'")


class Regions(Story):
    def stages(self) -> None:
        set_apart(self.cluster, self.seed)
        super().stages()

    def await_preferred_leader(self) -> None:
        self.wait(lambda: self.leader().region != self.cluster.traits.regions[0] and "a preferred leader", 180)


class FarMembers(Regions, Members):
    """With no faults, no command may run out of time."""

    def run(self, line: str) -> "subprocess.CompletedProcess[str]":
        result = super().run(line)
        if "ran out of time" in result.stderr:
            raise TimeoutError(line)
        return result


class CalmRegions(Regions):
    """No faults, so the leader must stay."""

    def term(self) -> int:
        return max(int(request(node.host, "GET /v1/status")[1].get("term", 0)) for node in self.cluster.origins)

    def rounds(self) -> None:
        self.await_preferred_leader()
        t0, term = now(), self.term()
        time.sleep(self.scenario.seconds)
        self.record.add("calm", t0=t0, elections=self.term() - term)
        self.record.add("no_snapshots", t0=t0)


class LostRegion(Regions):
    """The leader's region is cut off, and in the next round all its servers are killed."""

    kinds = itertools.cycle(["cut_region", "kill_region"])

    def rounds(self) -> None:
        size = self.pipeline.versions()[0]["snapshot_bytes"]
        for region in self.cluster.traits.regions:
            arrived = int(sh(f"nft list table ip to_{region}").split(" bytes ")[1].split()[0])
            self.record.add("crossed", region=region, copies=arrived / size)
        super().rounds()

    def round(self) -> None:
        self.await_preferred_leader()
        time.sleep(5)
        cluster, leader, kind, began = self.cluster, self.leader(), next(self.kinds), now()
        lost = [node for node in cluster.nodes if node.region == leader.region]
        rest = [node for node in cluster.nodes if node not in lost]
        self.record.add("fault", fault=kind, node=leader.name, publishing=self.pipeline.publishing.is_set())
        killed = [node for node in cluster.servers if node in lost and kind == "kill_region"]
        with self.faults.down(*killed) if killed else self.faults.dropping((lost, rest), (rest, lost)):
            t0 = now()
            time.sleep(OUTAGE_S)
            others = [node.name for node in cluster.subscribers if node in rest]
            cut_off = [node.name for node in cluster.subscribers if node in lost and not killed]
            self.record.add("region_lost", fault=kind, t0=began if killed else t0, others=others, cut_off=cut_off)
        self.level()
        self.record.add("no_snapshots", t0=began)
