"""Watches over HTTP. Some are slow, and some ask only for changes."""

import http.client
import json
import time
from contextlib import closing, suppress
from random import Random
from typing import Any

from ..record import Event, now
from .node import Node
from .model import recorded
from .run import Stage


def watch(node: Node, table: str) -> None:
    dice = Random()
    while node.run.stage < Stage.NO_READS:
        time.sleep(0.3)
        connection = node.connection(15)
        with closing(connection), suppress(OSError, http.client.HTTPException):
            _watch_once(node, table, connection, dice)


def _watch_once(node: Node, table: str, connection: http.client.HTTPConnection, dice: Random) -> None:
    run, start, end, slow = node.run, node.starts.value, now() + dice.uniform(5, 90), dice.random() < 0.3
    prefix, only = (
        dice.choice(["u1", "u2", "e"] + [""] * (table != "ids" and not run.options.tight) * 3),
        dice.random() < 0.25,
    )
    who: Event = {"via": "http-watch", "table": table, "node": node.name, "run": start, "id": dice.random()}
    who |= {"prefix": prefix, "only": only, "t0": now()}
    connection.request("GET", f"/v1/watch?table={table}&prefix={prefix}&changes_only={str(only).lower()}")
    response = connection.getresponse()
    events: list[Any] = []  # The reason of a reset, or a key with its row before and after.
    while response.status == 200 and start == node.starts.value and now() < end and run.stage < Stage.NO_READS:
        if not (line := response.readline()).endswith(b"\n"):
            return
        e = json.loads(line)
        if e["event"] == "reset":
            events.append(e["reason"])
        elif e["event"] == "changed":
            events.append([e["key"], *(recorded(e[side], e.get(side + "_expires")) for side in ("before", "after"))])
        elif e["event"] == "synced":
            state = {k: e[k] for k in ("version", "position", "time")}
            run.add("synced", **who, stale=e["staleness_ms"], events=events, **state)
            events = []
            if slow and dice.random() < 0.01:
                time.sleep(dice.random() * 6)
