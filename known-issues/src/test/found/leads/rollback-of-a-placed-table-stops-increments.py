#!/usr/bin/env python3
"""A writer increments counters of a placed table that has no subscriber, and an operator rolls it back two builds. No node fails,
so the increments must go on being saved, each within 5 s and none refused. With --control the origin holds the table."""

import os
import threading
import time

from placed import await_idle, servers
from rig import CONTROL, Cluster, background, inc, js, noise, note, run

ROWS = int(os.environ.get("ROWS", 600_000))


def scenario():
    c = Cluster("o", 1).wait()
    if not CONTROL:
        servers(c, 3)
        await_idle(c, 3)
    c.create("users", *["--placed"] * (not CONTROL))
    for night in range(3):
        c.publish(
            {f"u{i}": {"a": noise((night, i), 100), "b": str(i + night)} for i in range(ROWS)}, "--force", name="users"
        )
    waits, refusals, stop = [], [], threading.Event()

    def write():
        while not stop.wait(0.02):
            began, body = time.monotonic(), {
                "writer": "app",
                "seq": len(waits) + 1,
                "changes": [inc(f"c{k}") for k in range(40)],
            }
            while (r := c.o.call("/v1/changes", body, table="users", t=30))[0] != 200:
                refusals.append(f"{r[0]} {js(r[1]).get('error')}")
                time.sleep(0.05)
            waits.append(time.monotonic() - began)

    writer = background(write)
    time.sleep(4)
    c.cli("rollback", "--to", 1, "--table", "users", "--wait")
    time.sleep(10)
    stop.set()
    writer.join(60)
    note("counters:", {c.o.row(f"c{k}", "users")["n"] for k in range(40)}, "after", len(waits), "writes")
    return (
        max(waits) < 5 and not refusals,
        f"expected every increment within 5 s and no refusal, got a wait of {max(waits):.1f} s and {sorted(set(refusals))}",
    )


run(scenario)
