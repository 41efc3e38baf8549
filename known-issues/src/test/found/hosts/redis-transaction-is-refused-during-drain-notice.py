#!/usr/bin/env python3
"""A bidder reads rows and their staleness in one Redis transaction: MULTI, INFO, HGET, EXEC. Its sidecar is drained for a rewrite.
guarantees.md promises that a drained host is unready for --drain-notice before it refuses a read. --control leaves the INFO out."""

import time

from drainlib import Redis, one_table, rewrite
from rig import CONTROL, Cluster, Node, note, run

NOTICE = 6


def scenario():
    c = Cluster().wait()
    rewrite(c, "one")
    h = Node(c, "h", "subscriber", "--memory-cap", int(1.3 * one_table(c)), "--drain-notice", f"{NOTICE}s")
    h.start("--resp", f"127.0.0.1:{h.port + 1}").wait()
    redis = Redis(h.port + 1)
    rewrite(c, "two")
    last_ready, end = time.monotonic(), time.monotonic() + 120
    while time.monotonic() < end:
        start = time.monotonic()
        last_ready = start if h.ready() else last_ready
        for words in [["MULTI"], *[["INFO"]] * (not CONTROL), ["HGET", "build", "id"]]:
            redis.ask(*words)
        answer = redis.ask("EXEC")
        if not isinstance(answer, list):
            notice = time.monotonic() - last_ready
            note("EXEC:", answer, "| a plain HGET just then:", redis.ask("HGET", "build", "id"))
            return (
                notice >= NOTICE - 0.1,
                f"expected reads to work for {NOTICE} s after /readyz fell, got a refusal after {notice:.2f} s",
            )
        if answer[-1] == "two":
            return True, "expected no refusal before the notice was over, got none at all"
        time.sleep(0.02)
    raise RuntimeError("the host never took the rewrite")


run(scenario)
