"""Readers over HTTP and the Redis protocol, at hosts and origins. `run` in an event counts the node's starts."""

import random
import socket
import time
from random import Random
from typing import Any, BinaryIO

from ..record import Event, now
from ..support import parsed, until
from .fleet import Fleet
from .node import Node
from .model import brief, holds, pack, recorded
from .run import Stage, lines_of
from .traffic import Traffic

REDIS_ERRORS = {"-LOADING": "not_ready", "-STALE": "stale", "-NOTHELD": "not_held", "-TRYAGAIN": "diverged"}
STATUS = ("state", "position", "version", "repairs", "snapshot_loads", "reason", "memory_bytes")


def whole(lines: list[Event]) -> Event:
    """The fields that record the rows of a dump or an export."""
    return {"lines": len(lines), "blob": pack({x["key"]: recorded(x["tags"], x.get("expires")) for x in lines})}


def dump(node: Node, table: str) -> None:
    start, t0, backup = node.starts.value, now(), node.slices[table][1] == 1 and random.random() < 0.7
    code, text, _ = node.call("GET /v1/dump" + "?cursors=true" * backup, table, timeout=8)
    event: Event = {"via": "dump", "table": table, "node": node.name, "run": start, "t0": t0, "t1": now()}
    if code == 200 and start == node.starts.value:
        head, *lines = lines_of(text)
        event |= {k: head[k] for k in ("version", "position", "time")}
        if cursors := head.get("cursors"):
            event["cursors"] = {
                x["name"]: x.get("offset", x.get("seq")) for x in cursors["sources"] + cursors["writers"]
            }
        node.run.add("read", **event, stale=head["staleness_ms"], stated=head["rows"], **whole(lines))


def take_dumps(fleet: Fleet) -> None:
    run = fleet.run
    while not until(
        lambda: run.stage >= Stage.NO_READS, random.random() * (3 * run.options.lazy + run.options.tight / 5)
    ):
        dump(random.choice(fleet.sidecars), random.choice(run.tables))


def read_http(fleet: Fleet, host: Node | None) -> None:
    """With no host, it reads the origins."""
    run, dice = fleet.run, Random()
    while run.stage < Stage.NO_READS:
        time.sleep(0.025 * run.options.lazy)
        node, table = host or fleet.origin(), dice.choice(run.tables)
        keys = Traffic(run, table, dice).keys_to_read() + [f"w{dice.randrange(3)}"] * (dice.random() < 0.05)
        start = node.starts.value
        if dice.random() < 0.95:
            keys = [key for key in keys if holds(node.slices[table], key)]
        if not host and run.held.value or not keys:
            continue
        t0, timeout = now(), 12 if host else dice.choice([0.3, 0.3, 10])
        code, text, _ = node.call("POST /v1/read", table, {"keys": keys, "expires": True}, timeout)
        event: Event = {"table": table, "node": node.name, "run": start, "t0": t0, "t1": now()}
        event["via"], answer = "http" if host else "origin", parsed(text)
        if start != node.starts.value:
            continue
        if code == 200:
            event |= {k: answer[k] for k in ("version", "position", "time")}
            rows = dict(zip(keys, map(recorded, answer["rows"], answer["expires"])))
            run.add("read", **event, stale=answer.get("staleness_ms"), rows=rows)
        elif code:
            event |= {"error": answer.get("error"), "keys": keys if code == 421 else None}
            run.add("refusal", **event, message=answer.get("message", "")[:200])


def read_statuses(fleet: Fleet) -> None:
    run = fleet.run
    while run.stage < Stage.NO_READS:
        time.sleep(0.2)
        node = random.choice(fleet.sidecars)
        start, t0 = node.starts.value, now()
        tables = node.ask("GET /v1/status", timeout=0.3).get("tables", {})
        for table, status in tables.items() if start == node.starts.value else []:
            fields = {k: status.get(k) for k in STATUS}
            run.add("status", table=table, node=node.name, run=start, t0=t0, stale=status.get("staleness_ms"), **fields)
        if run.options.crowd and (waiting := fleet.origin().ask("GET /v1/status", timeout=0.3).get("waiting_children")):
            run.add("in_line", table="default", hosts=waiting)
        origin, table, t0 = fleet.origin(), random.choice(run.lasting), now()
        if "subscribers" in (answer := origin.ask("GET /v1/fleet?current=true", table, timeout=0.3)):
            hosts = {x["name"]: [x["state"], x["position"], x["staleness_ms"]] for x in answer["subscribers"]}
            run.add("fleet", table=table, node=origin.name, t0=t0, hosts=hosts)


def poll_readiness(node: Node) -> None:
    """As a load balancer does."""
    while node.run.stage < Stage.NO_READS:
        time.sleep(0.05)
        start, t0 = node.starts.value, now()
        if (code := node.call("GET /readyz", timeout=0.5)[0]) and start == node.starts.value:
            node.run.add("readiness", table="default", node=node.name, run=start, t0=t0, ready=code == 200)


def _reply(stream: BinaryIO) -> Any:
    line = stream.readline()
    if not line.endswith(b"\r\n"):
        raise ConnectionError("the reply was cut off")
    kind, value = line[:1], line[1:-2]
    if kind == b"*":
        return None if int(value) < 0 else [_reply(stream) for _ in range(int(value))]
    if kind == b"$":
        return None if int(value) < 0 else stream.read(int(value) + 2)[:-2].decode()
    return int(value) if kind == b":" else (kind + value).decode()


def _transact(node: Node, start: int, connection: socket.socket, stream: BinaryIO, dice: Random) -> None:
    table, limit = dice.choice(node.run.tables), dice.choice([None, None, 400])
    keys = [key for key in Traffic(node.run, table, dice).keys_to_read() if holds(node.slices[table], key)]
    if not keys:
        return
    commands = [f"SELECT {0 if table == 'default' else table}", f"TM.MAXSTALENESS {limit or 'OFF'}", "MULTI"]
    commands += [f"TM.HGETALL {key}" for key in keys]
    commands += [f"HEXPIRETIME {keys[0]} FIELDS 2 t0 n0", f"EXISTS {keys[0]}", f"HLEN {keys[0]}", "DBSIZE", "EXEC"]
    script = [command.split() for command in commands]
    text = "".join(f"*{len(words)}\r\n" + "".join(f"${len(w)}\r\n{w}\r\n" for w in words) for words in script)
    event: Event = {"via": "redis", "table": table, "node": node.name, "run": start, "t0": now()}
    connection.sendall(text.encode())
    replies = [_reply(stream) for _ in script]
    answer = replies[-1] if replies[0] == "+OK" else replies[0]
    if not isinstance(answer, list):
        error = REDIS_ERRORS.get(str(answer).split()[0], "other")
        return node.run.add("refusal", **event, keys=keys, error=error, message=str(answer)[:150])
    *rows, deadlines, exists, length, count = answer
    event |= dict(zip(("version", "position", "stale"), rows[0]))
    event |= {"split": len({tuple(row[:2]) for row in rows}) > 1, "extra": [keys[0], deadlines, exists, length]}
    values = {k: None if r[3] is None else dict(zip(r[3][::2], map(brief, r[3][1::2]))) for k, r in zip(keys, rows)}
    node.run.add("read", **event, limit=limit, count=count, values=values)


def read_redis(node: Node) -> None:
    run, dice = node.run, Random()
    while run.stage < Stage.NO_READS:
        try:
            start = node.starts.value
            with socket.create_connection(("127.0.0.1", node.port + 3), 12) as c, c.makefile("rb") as stream:
                while run.stage < Stage.NO_READS and start == node.starts.value:
                    time.sleep(0.04 * run.options.lazy)
                    _transact(node, start, c, stream, dice)
        except (OSError, ValueError):
            time.sleep(0.1)
