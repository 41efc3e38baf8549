"""The nodes: origins, two relays, three sidecars of which two are agents, and an embedded host."""

import random
import subprocess
import uuid
from collections.abc import Iterator
from contextlib import contextmanager

from ..record import now
from ..support import parsed, until
from .node import TIGHT, Node
from .run import Run


class Fleet:
    def __init__(self, run: Run) -> None:
        self.run = run
        roles = [("r1", "relay"), ("r2", "relay"), *((f"s{i}", "subscriber") for i in (1, 2, 3)), ("j1", "java")]
        roles += [(f"o{i}", "origin") for i in range(1, 15)]
        roles += [(f"t{i + 1}", "table-server") for i in range(run.options.servers)]
        self.nodes = [Node(self, name, role, index) for index, (name, role) in enumerate(roles)]
        self.relays, self.sidecars, self.hosts = self.nodes[:2], self.nodes[2:5], self.nodes[2:6]
        self.agents = [node for node in self.hosts if node.share]
        self.sliced = [node for node in self.hosts if node.name in ("s2", "j1")]
        self.tight = [node for node in self.hosts if run.options.tight and node.name in TIGHT]
        self.possible_origins = [node for node in self.nodes if node.role == "origin"]
        self.servers = [node for node in self.nodes if node.role == "table-server"]
        self.members_changed: bool = False
        for origin in self.possible_origins[: run.options.origins]:
            origin.member.value = 1
        for part in self.sliced[0].slices.values():
            part[:] = [1, 2]

    def origins(self) -> list[Node]:
        return [origin for origin in self.possible_origins if origin.member.value]

    def origin(self) -> Node:
        return random.choice(self.origins())

    def urls(self, but: Node | None = None) -> str:
        return ",".join(origin.url for origin in self.origins() if origin is not but)

    def claim(self, nodes: list[Node]) -> bool:
        with self.run.lock:
            if any(node.busy for node in nodes):
                return False
            for node in nodes:
                node.busy = True
            return True

    def revive(self) -> None:
        """Starts the nodes that have exited by themselves. The record shows that they did."""
        for node in self.nodes:
            if (process := node.process) and process.poll() is not None and self.claim([node]):
                node.restart()
                node.busy = False

    def group(self, role: str) -> list[Node]:
        return {"origin": self.origins(), "relay": self.relays, "host": self.hosts, "server": self.servers}[role]

    def all_ready(self, role: str = "origin") -> bool:
        if until(lambda: all(node.ready() for node in self.group(role)), 60):
            return True
        self.run.add("stuck", what=role, status=[node.ask("GET /v1/status") for node in self.group(role)])
        self.run.note("STUCK", role)
        return False

    def creation(self, table: str) -> str:
        """The request that creates a table, which is safe to repeat."""
        placed = bool(self.servers) and self.run.age() > self.run.options.place_at
        kind = f"builds={str(table in self.run.built).lower()}" + "&placed=true" * placed
        return f"POST /v1/tables/{table}?{kind}&id={uuid.uuid4()}"

    def place(self, table: str) -> None:
        """Moves a table to the servers, whatever else goes on. That must have ended a minute after the faults."""
        run = self.run
        until(lambda: run.age() > run.options.place_at, run.options.place_at)
        request = f"POST /v1/tables/{table}/place"
        if until(lambda: bool(self.origin().ask(request).get("placed")), run.options.seconds + 60):
            run.note("placed", table)
            run.add("placed", table=table)

    def command(self, *words: str) -> tuple[int, str]:
        line = [self.run.tidemark(), *words, "--origin", self.urls()]
        try:
            done = subprocess.run(line, capture_output=True, text=True, env=self.run.env, timeout=70)
            return done.returncode, (done.stdout + done.stderr)[-400:]
        except subprocess.TimeoutExpired:
            return -1, "timed out"

    @contextmanager
    def ticket(self, table: str | None, wait: float, lifetime_ms: int = 15000) -> Iterator[str | None]:
        """A ticket for an order to a table, or for dropping one. It is None if no origin opened one in time."""
        path = "/v1/tickets" if table else "/v1/table-tickets"
        request = f"POST {path}?lifetime_ms={lifetime_ms}"
        name = until(lambda: str(self.origin().ask(request, table).get("ticket", "")), wait)
        try:
            yield name
        finally:
            if name:
                until(lambda: self.origin().call(f"DELETE {path}/{name}", table)[0] == 200, wait)

    def order(self, what: str, table: str, line: str) -> bool:
        """Sends an order that ends in `ticket=`, once."""
        scope = None if what == "drop" else table
        with self.ticket(scope, 0.1) as ticket:
            if not ticket:
                return False
            t0 = now()
            code, answer, _ = self.origin().call(line + ticket, scope)
            self.run.add("order", table=table, what=what, t0=t0, code=code, error=parsed(answer).get("error"))
            return code == 200
