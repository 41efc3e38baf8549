"""The faults. Each is a generator: it strikes, yields while the fault lasts, and then undoes what it can."""

import itertools
import math
import random
import signal
import threading
import time
from contextlib import ExitStack, contextmanager
from typing import Iterator

from .cluster import DISK_SIZE, Cluster, Node, sh
from .record import now

Fault = Iterator[None]
PROCESS = ["kill", "terminate", "freeze", "stutter", "kill_starting", "kill_all"]
DISK = ["wipe", "old_disk", "damage", "full", "start_full", "amnesia"]
CUTS = ["isolate", "mute", "deafen", "split", "cut_link", "lose_answers"]
NETWORK = [*CUTS, "throttle"]
LOSE_A_DISK = {"wipe", "old_disk", "amnesia"}
OF_MANY = {"kill_all", "amnesia", "cut_power_of_all"}
POWER = ["cut_power", "cut_power_of_all", "blackout"]
SICKNESS = ["hang", "stall", "full", "lose_packets", "choke"]


class Faults:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.rng = cluster, random.Random(f"{seed} faults")
        self.tables = map("cut{}".format, itertools.count())

    def pause(self, low: float, high: float) -> None:
        time.sleep(self.rng.uniform(low, high))

    @contextmanager
    def down(self, *nodes: Node, number: signal.Signals = signal.SIGKILL) -> Fault:
        self.cluster.stop(list(nodes), number)
        yield
        for node in nodes:
            self.cluster.start(node)

    @contextmanager
    def frozen(self, node: Node) -> Fault:
        self.cluster.send(node, signal.SIGSTOP)
        assert node.process
        sh(f"while grep -qs '^State:.[RSD]' /proc/{node.process.pid}/task/*/status; do :; done")
        t0 = now()
        yield
        self.cluster.record.add("frozen", node=node.name, t0=t0)
        self.cluster.send(node, signal.SIGCONT)

    @contextmanager
    def dropping(self, *links: tuple[list[Node], list[Node]], only: str = "") -> Fault:
        """Drops the packets from each link's first nodes to its second, or `only` those that match."""
        table, ends = next(self.tables), [[",".join(node.host for node in end) for end in link] for link in links]
        rules = "".join(f"ip saddr {{{senders}}} ip daddr {{{receivers}}} {only} drop;" for senders, receivers in ends)
        sh(f"nft 'table ip {table} {{ chain c {{ type filter hook forward priority 0; {rules} }}; }}'")
        yield
        sh(f"nft delete table ip {table}")

    @contextmanager
    def filled(self, node: Node) -> Fault:
        if node.disk:
            sh(
                f"""fallocate -l $(($(df --output=avail {node.dir} | tail -1) - 32768))k {node.dir}/ballast
                cat /dev/zero >>{node.dir}/ballast 2>/dev/null || true"""
            )
            yield
            sh(f"rm {node.dir}/ballast")
            return
        sh(
            f"""until mount -o remount,size=$(($(df --output=used {node.dir} | tail -1) + 4096))k {node.dir}; do :; done
            cat /dev/zero >{node.dir}/ballast 2>/dev/null || true"""
        )
        yield
        sh(f"rm -f {node.dir}/ballast; mount -o remount,size={DISK_SIZE} {node.dir}")

    @contextmanager
    def unpowered(self, nodes: list[Node]) -> Fault:
        """They stop at one instant, close no connection, and lose what they had not synced."""
        disks = [node.disk for node in nodes if node.disk]
        with ExitStack() as outage:
            with self.dropping((nodes, self.cluster.nodes), (self.cluster.nodes, nodes)):
                for node in nodes:
                    self.cluster.send(node, signal.SIGSTOP)
                for disk in disks:
                    disk.cut_power()
                outage.enter_context(self.down(*nodes))
                for node, disk in zip(nodes, disks, strict=True):
                    self.cluster.record.add("power", node=node.name, lost=disk.restore_power())
                    # The cut may have undone the end of an earlier round's full disk.
                    (node.dir / "ballast").unlink(missing_ok=True)
                yield

    def copy_disk(self, node: Node) -> None:
        with self.frozen(node):
            sh(f"rm -rf {node.dir}.old; cp -a {node.dir} {node.dir}.old")

    def others(self, node: Node) -> list[Node]:
        return [other for other in self.cluster.nodes if other is not node]

    def kill(self, node: Node) -> Fault:
        with self.down(node):
            yield

    def terminate(self, node: Node) -> Fault:
        with self.down(node, number=signal.SIGTERM):
            yield

    def freeze(self, node: Node) -> Fault:
        with self.frozen(node):
            yield

    def stutter(self, node: Node) -> Fault:
        """Pauses about as long as the time after which a leader or a parent is given up."""
        for _ in range(8):
            with self.frozen(node):
                self.pause(0.05, 0.4)
            self.pause(0.02, 0.3)
        yield

    def kill_starting(self, node: Node) -> Fault:
        for _ in range(3):
            with self.down(node):
                pass
            self.pause(0.3, 2.5)
        yield

    def first_flags(self, node: Node) -> Fault:
        """Restarts with the addresses of the first origins, of which none may be left. Origins get the present ones."""
        self.cluster.stop([node])
        yield
        self.cluster.start(node, None if node.role == "origin" else self.cluster.first_urls)

    def kill_all(self, node: Node) -> Fault:
        with self.down(*self.cluster.of(node.role)):
            yield

    def wipe(self, node: Node) -> Fault:
        with self.down(node):
            sh(f"find {node.dir} -mindepth 1 -delete")
            yield

    def old_disk(self, node: Node) -> Fault:
        """Returns with a copy from the start of the run, or from a moment ago."""
        if self.rng.random() < 0.5:
            self.copy_disk(node)
            self.pause(0.2, 2)
        with self.down(node):
            sh(f"find {node.dir} -mindepth 1 -delete; cp -a {node.dir}.old/. {node.dir}")
            yield

    def damage(self, node: Node) -> Fault:
        """Flips a bit in some files and cuts others short. Not for origins, which may refuse such a disk."""
        with self.down(node):
            files = [path for path in node.dir.rglob("*") if path.is_file() and path.stat().st_size]
            for path in random.sample(files, min(len(files), 6)):
                data = bytearray(path.read_bytes())
                place = random.randrange(len(data))
                data[place] ^= 1 << random.randrange(8)
                path.write_bytes(random.choice([data, data[:place]]))
            yield

    def full(self, node: Node) -> Fault:
        with self.filled(node):
            yield

    def start_full(self, node: Node) -> Fault:
        with self.filled(node):
            with self.down(node):
                pass
            yield

    def amnesia(self, node: Node) -> Fault:
        """Two origins save writes without the third. One forgets them and the other dies: the rest must not go on."""
        ignorant, witness = self.rng.sample([origin for origin in self.cluster.origins if origin is not node], 2)
        self.copy_disk(node)
        with self.dropping(([ignorant], self.cluster.origins), (self.cluster.origins, [ignorant])):
            self.pause(1, 3)
            self.cluster.stop([node, witness])
        sh(f"find {node.dir} -mindepth 1 -delete;" + self.rng.choice(["", f"cp -a {node.dir}.old/. {node.dir}"]))
        self.cluster.start(node)
        self.pause(3, 4)
        yield
        self.cluster.start(witness)

    def cut_power(self, node: Node) -> Fault:
        with self.unpowered([node]):
            yield

    def cut_power_of_all(self, node: Node) -> Fault:
        with self.unpowered(self.cluster.of(node.role)):
            yield

    def blackout(self, _: Node) -> Fault:
        with self.unpowered(self.cluster.servers):
            yield

    def hang(self, node: Node) -> Fault:
        assert node.disk
        node.disk.hang()
        yield
        node.disk.thaw()

    def slow(self, node: Node) -> Fault:
        assert node.disk
        node.disk.pace(20)
        yield
        node.disk.pace(math.inf)

    def stall(self, node: Node) -> Fault:
        """The disk hangs for 200 ms at a time, and is quick for a moment in between."""
        disk, mended = node.disk, threading.Event()

        def flicker() -> None:
            while disk and not mended.is_set():
                disk.hang()
                mended.wait(0.2)
                disk.thaw()

        staller = threading.Thread(target=flicker, daemon=True)
        staller.start()
        yield
        mended.set()
        staller.join()

    def lose_packets(self, node: Node) -> Fault:
        others = self.others(node)
        with self.dropping(([node], others), (others, [node]), only="numgen random mod 100 < 5"):
            yield

    def choke(self, node: Node) -> Fault:
        """Half a megabit each way, which is less than a leader needs for this load."""
        ends = [f"tc qdisc %s dev {node.name} root", f"tc -n {node.name} qdisc %s dev eth0 root"]
        sh(";".join(end % "add" + " tbf rate 500kbit burst 4k latency 500ms" for end in ends))
        yield
        sh(";".join(end % "del" for end in ends))

    def isolate(self, node: Node) -> Fault:
        with self.dropping(([node], self.others(node)), (self.others(node), [node])):
            yield

    def mute(self, node: Node) -> Fault:
        with self.dropping(([node], self.others(node))):
            yield

    def deafen(self, node: Node) -> Fault:
        with self.dropping((self.others(node), [node])):
            yield

    def split(self, node: Node) -> Fault:
        """The node keeps some of the others with it, such as a deposed leader its relay and their subscribers."""
        side = [node, *self.rng.sample(self.others(node), 4)]
        rest = [other for other in self.cluster.nodes if other not in side]
        with self.dropping((side, rest), (rest, side)):
            yield

    def cut_link(self, node: Node) -> Fault:
        peer = self.rng.choice([other for other in self.cluster.of("origin", "relay") if other is not node])
        with self.dropping(self.rng.choice([([node], [peer]), ([peer], [node])])):
            yield

    def lose_answers(self, _: Node) -> Fault:
        with self.dropping((self.cluster.origins, self.cluster.of("writer"))):
            yield

    def throttle(self, node: Node) -> Fault:
        """What it is sent waits in a queue for seconds, so that its ticks are old and its round trips lopsided."""
        sh(f"tc qdisc add dev {node.name} root tbf rate {self.rng.choice([100, 400, 2000])}kbit burst 4k latency 3s")
        yield
        sh(f"tc qdisc del dev {node.name} root")
