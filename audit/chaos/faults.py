"""The faults. Several nemeses strike side by side, each at nodes of one role that no other has claimed."""

import shutil
import signal
import subprocess
import threading
import time
from random import Random

from ..record import now
from ..support import until
from .fleet import Fleet
from .node import Node
from .members import change_members, exit_of
from .network import Flow, blocked
from .options import DRAIN_NOTICE_SECONDS

DATA = "ip length > 64"  # Bare acknowledgements pass, so that the other direction goes on.
VERDICTS = {
    **dict.fromkeys(["cut", "cutall"], "drop"),
    **dict.fromkeys(["deaf", "mute", "pair", "upcut", "noreply"], f"{DATA} drop"),
    "lossy": "numgen random mod 100 < 20 drop",
    "reset": f"{DATA} numgen random mod 100 < 15 reject with tcp reset",
}
KEEPERS = ("origin", "server")  # One of these loses its disk only while all of its role are ready.
SLICES = [[0, 1], [0, 2], [1, 2], [1, 3], [2, 4], [33, 64]]


def adopt(fleet: Fleet) -> None:
    fleet.run.add("adopt")
    fleet.run.note("adopt", fleet.command("adopt", "--all-tables", "--give-up")[0])


def _signal(nodes: list[Node], number: int) -> None:
    for node in nodes:
        node.signal(number)


class Nemesis:
    """The keepers' second nemesis strikes briefly, and never at a disk."""

    def __init__(self, fleet: Fleet, role: str, number: int, turn: int, calm: threading.Event) -> None:
        self.fleet, self.run, self.role, self.second, self.calm = fleet, fleet.run, role, number > 0, calm
        self.dice = Random(f"{self.run.options.seed}{role}{number}{turn}")

    def go(self) -> None:
        fleet, dice, role = self.fleet, self.dice, self.role
        while not self.calm.wait(dice.uniform(0.3, self.run.options.gap * (1 if role == "host" else 2))):
            fault, nodes, seconds = self._draw()
            if self.calm.is_set() or not fleet.claim(nodes):
                continue
            loses_disk = role in KEEPERS and fault in ("wipe", "old", "move", "rewind")
            if loses_disk and not fleet.all_ready(role):
                fault = "pause"
            t0, names = now(), [node.name for node in nodes]
            self.run.note(fault, *names, seconds)
            self.run.add("fault", what=fault, nodes=names, role=role)
            self._strike(fault, nodes, seconds)
            self.run.add("healed", what=fault, nodes=names, role=role, t0=t0)
            if role in KEEPERS and not self.second and (loses_disk or dice.random() < 0.7):
                fleet.all_ready(role)
            if role == "host":
                time.sleep(dice.choice([0, 2, 4]))
            for node in nodes if fault != "rewind" else []:
                node.busy = False

    def _draw(self) -> tuple[str, list[Node], float]:
        fleet, dice, options = self.fleet, self.dice, self.run.options
        group = fleet.group(self.role)
        fault, node = dice.choice(getattr(options, self.role).split(",")), dice.choice(group)
        seconds = dice.choice([0.3, 1, 3, options.longest])
        if self.role == "origin" and dice.random() < 0.5:
            node = next((o for o in group if o.ask("GET /v1/status", timeout=0.3).get("leader")), node)
        if self.role in KEEPERS and self.second:
            fault, seconds = dice.choice(["pause", "cut", "pair", "kill", "reset"]), seconds / 3
            self.calm.wait(dice.uniform(0, 8))
        if fault == "reslice":
            node = dice.choice(fleet.sliced)
        if fault == "ambush":  # It strikes a host that is being drained.
            drained = until(
                lambda: [n for n in fleet.tight if "drain" in str(n.ask("GET /v1/status")) and not n.ready()], 8
            )
            fault, node = dice.choice(["kill", "kill", "term", "pause", "cut", "cut_restart"]), (drained or [node])[0]
            time.sleep(dice.uniform(0, DRAIN_NOTICE_SECONDS + 0.7))
        everyone = fault.endswith("all") or fault in ("rewind", "move")
        return fault, [] if fault == "members" else group if everyone else [node], seconds

    def _strike(self, fault: str, nodes: list[Node], seconds: float) -> None:
        dice = self.dice
        if fault in ("members", "move"):
            return change_members(self.fleet, dice, move=fault == "move")
        node = nodes[0]
        if fault in ("pause", "pauseall"):
            _signal(nodes, signal.SIGSTOP)
            time.sleep(seconds)
            _signal(nodes, signal.SIGCONT)
        elif fault in VERDICTS:
            with blocked(self._flows(fault, nodes), VERDICTS[fault]):
                time.sleep(seconds)
        elif fault in ("cut_restart", "lonely"):
            with blocked(self._flows("cut", nodes)):
                time.sleep(dice.choice([0, seconds / 2]))
                node.restart()
                time.sleep(40 if fault == "lonely" else 4)
        elif fault == "quick_kills":
            for _ in range(3):
                node.restart()
                time.sleep(dice.uniform(0.7, 2.5))
        elif fault == "unshare" and node.share:
            shutil.rmtree(node.share, ignore_errors=True)
            time.sleep(seconds)
        elif fault == "full":
            self._fill_disk(node, seconds)
        elif fault in ("power", "powerall"):
            self._cut_power(nodes, seconds)
        elif fault == "rewind":
            self._rewind(nodes)
        else:
            self._stop_and_start(fault, nodes, seconds)

    def _flows(self, fault: str, nodes: list[Node]) -> list[Flow]:
        fleet, rest = self.fleet, [node for node in self.fleet.nodes if node not in nodes]
        other = [self.dice.choice([o for o in fleet.origins() if o is not nodes[0]] or fleet.relays)]
        flows: dict[str, list[Flow]] = {
            "deaf": [(rest, nodes)],
            "mute": [(nodes, rest)],
            "pair": self.dice.sample([(nodes, other), (other, nodes)], self.dice.randint(1, 2)),
            "upcut": [(fleet.possible_origins + fleet.relays, nodes)],
            "noreply": [(nodes, [])],
        }
        return flows.get(fault, [(nodes, rest), (rest, nodes)])

    def _fill_disk(self, node: Node, seconds: float) -> None:
        disk = node.dir.parent
        size = shutil.disk_usage(disk).used + self.dice.choice([8192, 300000])
        subprocess.run(["mount", "-o", f"remount,size={size}", disk], stderr=subprocess.DEVNULL)
        time.sleep(seconds + 1)
        if node.role != "origin" and self.dice.random() < 0.3:
            node.restart()
            time.sleep(4)
        subprocess.run(["mount", "-o", "remount,size=1500m", disk], check=True)

    def _cut_power(self, nodes: list[Node], seconds: float) -> None:
        """They stop at one instant, close no connection, and lose what they had not synced."""
        disks = [node.disk for node in nodes if node.disk]
        with blocked(self._flows("cut", nodes) + self._flows("noreply", nodes)):
            _signal(nodes, signal.SIGSTOP)
            for disk in disks:
                disk.cut_power()
            for node, disk in zip(nodes, disks, strict=True):
                node.kill()
                assert disk.restore_power(), "the cut lost nothing"
            time.sleep(seconds * self.dice.choice([0, 0.3, 1]))
        for node in nodes:
            node.start()

    def _copy_disks(self, nodes: list[Node]) -> None:
        _signal(nodes, signal.SIGSTOP)
        time.sleep(0.2)
        for node in nodes:
            node.copy_disk()
        _signal(nodes, signal.SIGCONT)

    def _stop_and_start(self, fault: str, nodes: list[Node], seconds: float) -> None:
        node, dice = nodes[0], self.dice
        if fault == "old" and (not node.old_disk.exists() or dice.random() < 0.4):
            self._copy_disks(nodes)
            time.sleep(seconds + 1)
        if fault == "term" and node.process:
            process, node.process = node.process, None
            process.terminate()
            self.run.add("termed", node=node.name, role=node.role, exit=exit_of(process))
        _signal(nodes, signal.SIGSTOP)
        for each in nodes:
            each.kill()
        if fault == "wipe":
            node.wipe()
        if fault == "old":
            node.return_to_old_disk()
        if node in self.fleet.sliced and (fault == "reslice" or dice.random() < 0.15):
            for part in node.slices.values():
                part[:] = dice.choice([*SLICES, list(part)])
        if fault == "loseall":
            self.calm.wait(45)
        else:
            time.sleep(75 if fault == "outlast" else seconds * dice.choice([0, 0.3, 1]))
        for each in nodes:
            each.start()

    def _rewind(self, origins: list[Node]) -> None:
        """All origins go back to old copies of their disks, and the fleet is later told to adopt that history."""
        run = self.run
        self._copy_disks(origins)
        time.sleep(self.dice.uniform(2, 12))
        run.held.value = 1
        assert until(lambda: not run.active.value, 120)
        time.sleep(1.5)
        run.held.value = 2
        for origin in origins:
            origin.kill()
        time.sleep(1.2)
        for origin in origins:
            origin.swap_disks()
        run.era.value += 1
        for table in run.tables:
            run.add("era", table=table)
        run.note("REWOUND")
        for origin in origins:
            origin.start()
        self.fleet.all_ready()
        run.held.value = 0
        for origin in origins:
            origin.busy = False
        time.sleep(self.dice.uniform(3, 15))
        adopt(self.fleet)
