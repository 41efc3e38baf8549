"""Python readers of an agent's shared files, through the C library. They outlive the agent, and some hold their views."""

import importlib
import os
import sys
import time
from contextlib import suppress
from random import Random
from typing import Any

from ..record import Event, now
from .node import Node
from .model import Brief, brief, brief_row
from .run import Stage
from .traffic import Traffic


def read_attached(agent: Node) -> None:
    run = agent.run
    os.environ["TIDEMARK_LIBRARY"] = str(run.folder / "c/libtidemark.so")
    sys.path.insert(0, str(run.home / "clients/python"))
    library = importlib.import_module("tidemark")
    handles = {table: library.attach(agent.share, table) for table in run.tables}
    jobs = [(agent, library, handles[table], table, hold) for table in run.tables for hold in (False, True)]
    for thread in [run.thread(_read, *job) for job in jobs]:
        thread.join()


def _recorded(row: Any) -> Brief:
    if row is None:
        return None
    return brief_row(
        {name.decode(): [brief(value.decode()), row.deadlines.get(name, 0)] for name, value in row.items()}
    )


def _read(agent: Node, library: Any, handle: Any, table: str, hold: bool) -> None:
    run, dice = agent.run, Random()
    errors = {
        library.NotReadyError: "not_ready",
        library.ViewExpiredError: "expired",
        library.DivergedError: "diverged",
    }
    while run.stage < Stage.NO_READS:
        time.sleep(0.05 * run.options.lazy)
        who: Event = {"via": "attached-c" + "-held" * hold, "table": table, "node": agent.name, "run": "c-attached"}
        who["t0"], rows, unheld = now(), {}, []
        try:
            with handle.view() as view:
                state = {"opened": now(), "time": view.time, "version": view.version, "position": view.position}
                for key in Traffic(run, table, dice).keys_to_read() + [f"w{dice.randrange(3)}"] * (
                    dice.random() < 0.03
                ):
                    if hold and dice.random() < 0.15:
                        time.sleep(dice.random() * dice.choice([0.5, 0.5, 2, 9]))
                    try:
                        rows[key] = _recorded(view.get(key))
                    except library.NotHeldError:
                        unheld.append(key)
                        continue
                    if dice.random() < 0.05:
                        with suppress(library.NotHeldError):
                            rows |= {k.decode(): _recorded(row) for k, row in view.scan(dice.randrange(4096))}
                run.add("read", **who, **state, asked=now(), stale=view.staleness_ms, rows=rows, unheld=unheld)
        except library.Error as e:
            run.add("refusal", **who, error=errors.get(type(e), "other"), message=str(e))
            time.sleep(0.1)
