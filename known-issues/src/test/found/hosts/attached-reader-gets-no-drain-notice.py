#!/usr/bin/env python3
"""A Java bidder is attached to an agent, and its health check asks its own Subscriber.isReady(). The agent is drained for a rewrite.
guarantees.md promises that a subscriber withdraws its readiness for --drain-notice before it refuses a read. --control asks the agent's /readyz."""

import time

from drainlib import Bidder, one_table, rewrite
from rig import CONTROL, Cluster, run, shm

NOTICE = 6


def scenario():
    c, share = Cluster().wait(), shm()
    rewrite(c, "one")
    cap = int(1.25 * one_table(c, "--share", share / "probe"))
    agent = c.node(
        "a", "subscriber", "--memory-cap", cap, "--share", share / "a", "--drain-notice", f"{NOTICE}s"
    ).wait()
    bidder = Bidder(share / "a")
    rewrite(c, "two")
    last_ready, end = time.monotonic(), time.monotonic() + 120
    while time.monotonic() < end:
        start = time.monotonic()
        last_ready = start if (agent.ready() if CONTROL else bidder.ask("ready") == "true") else last_ready
        answer = bidder.ask("new")
        if "Exception" in answer:
            notice = time.monotonic() - last_ready
            return (
                notice >= NOTICE - 0.1,
                f"expected reads to work for {NOTICE} s after readiness fell, got a refusal after {notice:.2f} s",
            )
        if "get=two" in answer:
            return True, "expected no refusal before the notice was over, got none at all"
        time.sleep(0.02)
    raise RuntimeError("the agent never took the rewrite")


run(scenario)
