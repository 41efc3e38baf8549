"""Starts and stops the processes. Each has a network namespace, clocks and a disk (a tmpfs, or a `Disk`) of its own.

The run is itself inside fresh network, mount and process namespaces, where it routes between the nodes. So runs share
no port, and leave no process or mount behind.
"""

import json
import os
import random
import signal
import subprocess
import threading
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .disks import Disk
from .record import Record, now
from .wire import HTTP_PORT, REDIS_PORT, request

ROLES = {"origin": 3, "relay": 2, "sidecar": 3, "embedded": 1, "writer": 1}
APPLICATIONS = {"embedded": "-Xmx256m", "writer": "-Xmx256m", "crowd": "-Xmx2g"}
DISK_SIZE = "2g"
TABLE_SERVER = "table-server"


def sh(script: str) -> str:
    return subprocess.run(["bash", "-ec", script], check=True, stdout=subprocess.PIPE, text=True).stdout


def add_namespace(name: str, number: int) -> str:
    """Adds a machine whose packets are routed through this one, and gives its address."""
    net = f"10.0.{number}"
    sh(
        f"""ip netns add {name}; ip link add name {name} up type veth peer name eth0 netns {name}
        ip addr add {net}.1/24 dev {name}; ip -n {name} addr add {net}.2/24 dev eth0
        ip -n {name} link set lo up; ip -n {name} link set eth0 up
        ip -n {name} route add default via {net}.1"""
    )
    return f"{net}.2"


@dataclass(eq=False)
class Node:
    name: str
    role: str
    zone: str
    host: str
    dir: Path
    checkout: Path
    disk: Disk | None = None
    region: str = ""
    suffix: str = ""  # Of the name that the fleet knows it by.
    reboots: bool = True  # At each start, as far as its clocks can tell.
    process: "subprocess.Popen[str] | None" = None
    life: int = 0  # Rises as a process is started and as it is stopped, so that it tells who answered.

    def runs(self) -> bool:
        return self.process is not None and self.process.poll() is None


def urls_of(nodes: list[Node]) -> str:
    return ",".join(f"http://{node.host}:{HTTP_PORT}" for node in nodes)


@dataclass(frozen=True)
class Traits:
    """How a cluster and its load differ from the plain ones."""

    origins: int = ROLES["origin"]
    relays: int = ROLES["relay"]
    sidecars: int = ROLES["sidecar"]
    spares: int = 0  # Machines for origins that are added later.
    table_servers: int = 0  # With any, every table is placed.
    crowds: int = 0  # Processes with 40 subscribers each.
    names_relays: bool = False  # Nodes are given `--relay`.
    regions: tuple[str, ...] = ()  # Each role is spread over them. Applications and the recorder are in the first.
    fast_clocks: tuple[str, ...] = ()  # These nodes' wall clocks are an hour ahead.
    agents: tuple[str, ...] = ()  # These hosts of several tables share them with attached readers.
    embeds_tables: bool = False  # Beside the sidecars, a bidder holds several tables.
    real_disks: bool = False
    paced_origins: bool = False
    erasures: bool = False
    odd_rows: bool = False


class Cluster:
    def __init__(
        self, folder: Path, checkout: Path, tested: Path, rows: int, flags: dict[str, str], traits: Traits
    ) -> None:
        """The nodes begin on `checkout`, which is older than `tested` if they are to be upgraded."""
        self.folder, self.tested, self.rows, self.flags, self.traits = folder, tested, rows, flags, traits
        self.record = Record(folder / "record.jsonl")
        self.nodes: list[Node] = []
        self.erased: list[str] = []
        self.backlog_due = threading.Event()
        sh("mount -t tmpfs tmpfs /run; ip link set lo up; echo 1 >/proc/sys/net/ipv4/ip_forward")
        counts = {"origin": traits.origins + traits.spares, "relay": traits.relays, "crowd": traits.crowds}
        for role, count in (ROLES | counts | {"sidecar": traits.sidecars, TABLE_SERVER: traits.table_servers}).items():
            for number in range(1, count + 1):
                name = f"{role}-{number}"
                host = add_namespace(name, len(self.nodes))
                node = Node(name, role, f"z{number % 2}", host, Path("/run/disks", name), checkout)
                node.region = traits.regions[(number - 1) % len(traits.regions)] if traits.regions else ""
                self.nodes.append(node)
                if traits.real_disks:
                    node.disk = Disk(node.dir, paced=traits.paced_origins and role == "origin")
                else:
                    sh(f"mount --mkdir -t tmpfs -o size={DISK_SIZE} tmpfs {node.dir}")
        for node in self.origins[traits.origins :]:
            node.role = "spare"
        self.subscribers = self.of("sidecar", "embedded")
        self.first_urls = self.urls
        self.joining = False  # Origins are given `--join`, and not `--peers`.
        # Compiled against the first release of the run, the application must work on the next as it is.
        self.jdk = sh(f"source '{checkout}/bin/common.sh'; find_jdk; echo $JAVA_HOME").strip()
        sh(f"'{self.jdk}/bin/javac' -cp '{checkout}/out/cli/lib/*' -d /run/app '{Path(__file__).parent}/App.java'")

    def of(self, *roles: str) -> list[Node]:
        return [node for node in self.nodes if node.role in roles]

    @property
    def origins(self) -> list[Node]:
        return self.of("origin")

    @property
    def servers(self) -> list[Node]:
        return self.of("origin", "relay", "sidecar", "embedded", TABLE_SERVER)

    @property
    def urls(self) -> str:
        return urls_of(self.origins)

    def takers_of_writes(self) -> list[Node]:
        """The origins, and removed ones that still run: a client may know no better."""
        return self.origins + [node for node in self.of("spare") if node.runs()]

    def leader(self) -> Node | None:
        return next((n for n in self.origins if request(n.host, "GET /v1/status", timeout=0.3)[1].get("leader")), None)

    def command(self, node: Node, urls: str) -> list[str]:
        name, extra = node.name + node.suffix, self.flags.get(node.role, "").split()
        relays = urls_of(self.of("relay")) if self.traits.names_relays else ""
        if node.role in APPLICATIONS:
            java = [
                f"{self.jdk}/bin/java",
                "--enable-native-access=ALL-UNNAMED",
                APPLICATIONS[node.role],
                f"-Drelays={relays}",
                "-cp",
            ]
            own = [name, node.zone, node.host, str(node.dir), str(self.rows)] if node.role != "writer" else extra
            return [*java, f"/run/app:{node.checkout}/out/cli/lib/*", "App", node.role, urls, *own]
        peers = ",".join(f"{origin.name}={origin.host}:7400" for origin in self.origins)
        others = f"--join {urls}" if self.joining else f"--peers {peers}" * (self.traits.origins > 1)
        sources = f"--origin {urls}" + (f" --relay {relays}" if relays else "")
        by_role = {
            "origin": f"origin {others} --wave-interval 500ms",
            "relay": f"relay {sources}",
            TABLE_SERVER: f"table-server --origin {urls}",
            "sidecar": f"subscriber {sources} --resp {node.host}:{REDIS_PORT}",
        }
        by_role["spare"] = by_role["origin"]
        common = f"--name {name} --zone {node.zone} --listen {node.host}:7400 --http {node.host}:{HTTP_PORT}"
        if node.region:
            common += f" --region {node.region}"
            by_role["origin"] += " --preferred-leader" if node.region == self.traits.regions[0] else ""
        flags = f"{by_role[node.role]} {common} --dir {node.dir} --insecure".split()
        return [f"{node.checkout}/bin/tidemark", *flags, *extra]

    def place(self, table: str, *flags: str) -> None:
        if self.traits.table_servers:
            line = [f"{self.tested}/bin/tidemark", "table", "place", table, f"--origin={self.urls}", *flags]
            subprocess.run(line, check=True, capture_output=True, timeout=120)

    def start(self, node: Node, urls: str | None = None) -> None:
        """It is told of the present origins, or else of `urls`."""
        # Each start is a reboot, to its clocks. The application stamps its events, so it keeps the monotonic one.
        skew = random.randrange(86400) if node.reboots else 0
        clocks = [f"--boottime={skew}", f"--monotonic={0 if node.role in APPLICATIONS else skew}"]
        command = ["nsenter", f"--net=/run/netns/{node.name}", "unshare", "--time", *clocks]
        command += self.command(node, urls or self.urls)
        node.life += 1
        self.record.add("start", node=node.name, life=node.life)
        with (self.folder / f"{node.name}.log").open("a") as log:
            print(f"--- started at {now():.3f} from {node.checkout}", file=log, flush=True)
            # Linux shares the cores by session. In one, every node's loading would yield to every other's stream.
            pipes: dict[str, Any] = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": log}
            node.process = subprocess.Popen(command, text=True, bufsize=1, start_new_session=True, **pipes)
        threading.Thread(target=self.follow, args=(node, node.process, node.life), daemon=True).start()

    def follow(self, node: Node, process: "subprocess.Popen[str]", life: int) -> None:
        """Records the application's events, and any exit that was not asked for."""
        for line in process.stdout or []:
            if line.startswith('{"kind"') and line.endswith("\n"):
                self.record.add(**{"node": node.name} | json.loads(line), life=life)
        code = process.wait()
        if node.life == life:
            self.record.add("exit", node=node.name, code=code)

    def send(self, node: Node, number: signal.Signals) -> None:
        if node.process and node.process.poll() is None:
            os.kill(node.process.pid, number)

    def stop(self, nodes: list[Node], number: signal.Signals = signal.SIGKILL) -> None:
        for node in nodes:
            node.life += 1
            self.record.add("stop", node=node.name, signal=number.name)
            self.send(node, number)
        for node in nodes:
            assert node.process
            node.process.wait(60)
