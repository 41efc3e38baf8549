#!/usr/bin/env python3
"""An embedded bidder reads its own writes with awaitPosition, and its subscriber gives notice of a drain. java.md promises that awaitPosition returns
once views show the position, and draining.md that the table is served and kept current during the notice. --control asks before the rewrite."""

import time

from drainlib import Bidder, one_table, rewrite
from rig import CONTROL, Cluster, DIR, PORTS, inc, must, run


def scenario():
    c = Cluster().wait()
    rewrite(c, "one")
    bidder = Bidder(c.urls, DIR / "bidder", int(1.3 * one_table(c)), 30, f"127.0.0.1:{next(PORTS)}")
    if not CONTROL:
        rewrite(c, "two")
        c.write(inc("spend"))
        must(
            "the notice",
            lambda: bidder.ask("ready") == "false" and not time.sleep(1) and bidder.ask("ready") == "false",
        )
    position = c.write(inc("spend"))
    must("a view with the write", lambda: f"position={position} get=one" in bidder.ask("new"), 10)
    answer = bidder.ask(f"await {position}")
    if "get=one" not in bidder.ask("new"):
        raise RuntimeError("the notice ended too early")
    return (
        answer == "reached",
        f"expected awaitPosition({position}) to return, as views show that position, got {answer}",
    )


run(scenario)
