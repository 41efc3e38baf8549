"""A cluster with TLS and grants, whose hosts hold slices of several tables, and the faults that only it can have."""

import http.client
import itertools
import json
import mmap
import os
import random
import ssl
import subprocess
import sys
import threading
from contextlib import suppress
from dataclasses import replace
from functools import cache
from pathlib import Path
from typing import Any

from ..cluster import DISK_SIZE, Cluster, Node, sh
from ..faults import Fault, Faults
from ..wire import HTTP_PORT

WHOLE = "0/1"
ROWS = {"default": 4000, "ids": 40_000, "spend": 1000, "temp": 200}  # Those of `ids` are small. `temp` is dropped.
BUILT = ["default", "ids"]
HOLDINGS = {
    "sidecar-1": dict.fromkeys(ROWS, WHOLE),
    "sidecar-2": {"default": "0/2", "ids": "1/4", "spend": "2/3", "temp": WHOLE},
    "sidecar-3": {"default": "1/3", "ids": "0/2", "spend": WHOLE, "temp": WHOLE},
    "sidecar-4": {"ids": "1/4"},
    "embedded-1": {"default": WHOLE, "ids": "1/4", "spend": "0/2", "temp": WHOLE},
}
GRANTS = {"sidecar-4": "subscriber:ids", "relay-2": "relay:ids,temp", "narrow": "admin:ids"}
SOURCES = Path(__file__).parent / "attached"


@cache
def context(holder: str) -> ssl.SSLContext:
    tls = ssl.create_default_context(cafile=f"/run/pki/{holder}/ca.crt")
    tls.check_hostname = False
    tls.load_cert_chain(f"/run/pki/{holder}/tls.crt", f"/run/pki/{holder}/tls.key")
    return tls


class Connections(threading.local):
    def __init__(self) -> None:
        self.idle: dict[tuple[str, str], http.client.HTTPSConnection] = {}


CONNECTIONS = Connections()


def call(node: Node, line: str, body: Any = None, timeout: float = 2, holder: str = "admin") -> tuple[int, list[Any]]:
    """Gives the status, which is 0 without a whole answer, and the lines of JSON. Nothing is sent twice."""
    method, path = line.split()
    connection = CONNECTIONS.idle.pop((node.host, holder), None)
    connection = connection or http.client.HTTPSConnection(node.host, HTTP_PORT, timeout=2, context=context(holder))
    try:
        connection.request(method, path, None if body is None else json.dumps(body).encode())
        connection.sock.settimeout(timeout)
        response = connection.getresponse()
        text = response.read()
    except (OSError, http.client.HTTPException):
        connection.close()
        return 0, [{}]
    CONNECTIONS.idle[node.host, holder] = connection
    version = response.getheader("Tidemark-Version")  # An export then begins as a dump does.
    return response.status, [*([{"version": int(version)}] if version else []), *map(json.loads, text.splitlines())]


def share(node: Node) -> Path:
    return Path("/run/shared", node.name)


class Fleet(Cluster):
    def prepare(self) -> None:
        if not self.traits.embeds_tables:
            self.nodes.remove(*self.of("embedded"))
        self.subscribers = self.of("sidecar", "embedded")
        self.holdings = {name: dict(tables) for name, tables in HOLDINGS.items()}
        self.boots = dict.fromkeys(self.traits.agents, 0)
        roles = {node.name: "subscriber" if node in self.subscribers else node.role for node in self.servers} | GRANTS
        holders = " ".join(f"{name}={role}" for name, role in roles.items())
        jars = f"{self.tested}/out/cli/lib/*"
        sh(
            f"""'{self.tested}/bin/tidemark' credentials --out /run/pki admin {holders}
            cp -r '{self.tested}/clients' /run; cd /run/clients; make -sj4 -C c
            cc -Ic '{SOURCES}/reader.c' c/libtidemark.a -pthread -o /run/app/c
            cc -shared -fPIC '{SOURCES.parent}/clock.c' -o /run/app/clock.so
            mkdir go/audit; cp '{SOURCES}/reader.go' go/audit; (cd go; go build -o /run/app/go ./audit)
            '{self.jdk}/bin/javac' -cp '{jars}' -d /run/app '{SOURCES.parent}'/*/*.java"""
        )
        self.java = [f"{self.jdk}/bin/java", "--enable-native-access=ALL-UNNAMED", "-XX:+UseSerialGC"]
        self.java += [*os.environ.get("TIDEMARK_JAVA_OPTS", "").split(), "-cp", f"/run/app:{jars}"]
        self.readers = {
            "c": ["/run/app/c"],
            "go": ["/run/app/go"],
            "python": ["env", "PYTHONPATH=/run/clients/python", sys.executable, f"{SOURCES}/reader.py"],
            "java": [*self.java, "-Xmx64m", "Reader"],
        }
        for node in self.agents:
            sh(f"mount --mkdir -t tmpfs -o size={DISK_SIZE} tmpfs {share(node)}")
            node.reboots = False

    @property
    def agents(self) -> list[Node]:
        return [node for node in self.nodes if node.name in self.traits.agents]

    @property
    def urls(self) -> str:
        return super().urls.replace("http:", "https:")

    def leader(self) -> Node | None:
        return next((n for n in self.origins if call(n, "GET /v1/status", timeout=0.3)[1][0].get("leader")), None)

    def command(self, node: Node, urls: str) -> list[str]:
        if node.role == "embedded":
            return self.bidder(node, urls)
        command = [word for word in super().command(node, urls) if word != "--insecure"]
        if node.name in self.traits.fast_clocks:
            command = [
                "env",
                "LD_PRELOAD=/run/app/clock.so",
                *command,
                *["--preferred-leader"] * (node in self.origins),
            ]
        for table, part in self.holdings.get(node.name, {}).items():
            command += ["--table", table if part == WHOLE else f"{table}:{part}"]
        return [*command, f"--credentials=/run/pki/{node.name}", *[f"--share={share(node)}"] * (node in self.agents)]

    def bidder(self, node: Node, urls: str) -> list[str]:
        settings = [f"origins={urls}", f"name={node.name}", f"zone={node.zone}", f"listen={node.host}:7400"]
        settings += [f"dir={node.dir}", f"credentials=/run/pki/{node.name}"]
        settings += [f"share={share(node)}"] * (node in self.agents)
        settings += self.flags.get("embedded", "").split()
        held = [f"{table}:{part}" for table, part in self.holdings[node.name].items()]
        return [*self.java, "-Xmx256m", *(f"-D{setting}" for setting in settings), "Host", *held]

    def start(self, node: Node, urls: str | None = None) -> None:
        if node.name in self.holdings:
            self.record.add("holding", node=node.name, tables=self.holdings[node.name])
        super().start(node, urls)

    def run(self, words: list[str], limit: float) -> tuple[int, dict[str, Any]]:
        """Runs a command, and kills it at the limit."""
        common = ["--json", f"--origin={self.urls}", "--credentials=/run/pki/admin"]
        try:
            result = subprocess.run([self.tested / "bin/tidemark", *words, *common], capture_output=True, timeout=limit)
        except subprocess.TimeoutExpired:
            return -9, {}
        return result.returncode, json.loads(result.stdout)


class FleetFaults(Faults):
    """At a node that has no slices or shared folder, the faults of those are only a kill."""

    cluster: Fleet

    def reslice(self, node: Node) -> Fault:
        with self.down(node):
            held = self.cluster.holdings.get(node.name, {})
            for table in sorted(held.keys() - {"temp"}):
                count = self.rng.choice([1, 2, 2, 3, 4, 7])
                held[table] = f"{self.rng.randrange(count)}/{count}"
            yield

    def give_up_table(self, node: Node) -> Fault:
        """It runs without `ids` for a while, and is perhaps killed as it deletes that."""
        held = self.cluster.holdings.get(node.name, {})
        with self.down(node):
            given_up = {"ids": held.pop("ids")} if len(held) > 1 else {}
        self.pause(2, 8)
        yield
        with self.down(node):
            held |= given_up

    def reboot(self, node: Node) -> Fault:
        """An agent loses its shared folder, and its readers start again."""
        with self.down(node):
            if node in self.cluster.agents:
                sh(f"find {share(node)} -mindepth 1 -delete")
                self.cluster.boots[node.name] += 1
            yield

    def fill_share(self, node: Node) -> Fault:
        with self.filled(replace(node, dir=share(node))) if node in self.cluster.agents else self.down(node):
            yield

    def exhaust_heap(self, node: Node) -> Fault:
        if node.role == "embedded" and node.process:
            print(file=node.process.stdin)
            yield
        else:
            yield from self.kill(node)

    def reset_links(self, node: Node) -> Fault:
        """Its connections are reset, as by a firewall that restarts, and it lives on."""
        table, rule = next(self.tables), f"ip daddr {node.host} meta l4proto tcp reject with tcp reset"
        sh(f"nft 'table ip {table} {{ chain c {{ type filter hook forward priority 0; {rule}; }}; }}'")
        yield
        sh(f"nft delete table ip {table}")

    def rot(self, node: Node) -> Fault:
        """Flips a few bits of each shared table, under its agent and readers. Most of a file is zeros, and unused."""
        for table in ("default", "ids", "spend"):
            with suppress(FileNotFoundError), (share(node) / f"{table}.table").open("r+b") as file:
                with mmap.mmap(file.fileno(), 0) as memory:
                    places = (random.randrange(len(memory)) for _ in range(10_000))
                    for place in itertools.islice(filter(memory.__getitem__, places), self.rng.choice([1, 5, 40])):
                        memory[place] ^= 1 << random.randrange(8)
        yield

    def cut_region(self, node: Node) -> Fault:
        lost = [other for other in self.cluster.nodes if other.region == node.region]
        rest = [other for other in self.cluster.nodes if other not in lost]
        with self.dropping((lost, rest), (rest, lost)):
            yield

    def kill_region(self, node: Node) -> Fault:
        with self.down(*(other for other in self.cluster.servers if other.region == node.region)):
            yield
