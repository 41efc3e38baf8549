#!/usr/bin/env python3
"""A writer is already retrying when a new cluster starts, and goes on while the first table is published. In a cluster that has
only ever run this release, the log must name it in each of its changes, and a revert of it must take all of them back.
--control: the writer starts once the origins are ready."""
import json, threading, time
from pastlib import revert
from rig import CONTROL, FILL, Cluster, background, inc, must, note, run


def main():
    c = Cluster("o", 3)
    if CONTROL:
        c.wait()
    stop, saved = threading.Event(), []

    def write():
        while not stop.is_set():
            for o in c.origins:
                if (
                    o.call("/v1/changes", {"writer": "etl", "seq": len(saved) + 1, "changes": [inc("ann")]}, t=5)[0]
                    == 200
                ):
                    saved.append(time.time())
                    time.sleep(0.05)
            time.sleep(0.002)

    writer = background(write)
    c.wait().publish(FILL, "--expect-rows", len(FILL), at=0)
    must("the past to be kept", lambda: c.o.call("/v1/history", {"keys": ["u1"]})[0] == 200, 120)
    time.sleep(2)
    stop.set()
    writer.join()
    log = [json.loads(line) for line in c.cli("log", "--after", 0, "--positions", quiet=True).stdout.splitlines()]
    unnamed = sum(change.get("writer") != "etl" for change in log)
    r = revert(c, "etl", int(saved[0]) - 1)
    note("the row after the revert:", row := c.o.row("ann"))
    missed = r.returncode == 0 and row is not None
    return (
        not unnamed and not missed,
        f"expected all {len(log)} changes to be named, got {unnamed} with no name, and a revert that {'missed some' if missed else 'was refused' if r.returncode else 'took all back'}",
    )


run(main)
