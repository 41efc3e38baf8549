#!/usr/bin/env python3
"""A Java bidder keeps one view and reopens it, as java.md advises, and its subscriber is drained. With --attached it is attached to an agent and opens
a new view each time. A drained host must refuse reads as not ready (draining.md, java.md), and a view must show a whole version: so no view may
say that the table has no rows. --control gives the host room for two versions."""

import sys
import time

from drainlib import Bidder, ROWS, one_table, rewrite
from rig import CONTROL, Cluster, DIR, PORTS, note, run, shm

ATTACHED = "--attached" in sys.argv
ROOM = 3 if CONTROL else 1.25


def scenario():
    c = Cluster().wait()
    rewrite(c, "one")
    if ATTACHED:
        share = shm()
        cap = int(ROOM * one_table(c, "--share", share / "probe"))
        c.node("a", "subscriber", "--memory-cap", cap, "--share", share / "a", "--drain-notice", "2s").wait()
        bidder = Bidder(share / "a")
    else:
        bidder = Bidder(c.urls, DIR / "bidder", int(ROOM * one_table(c)), 2, f"127.0.0.1:{next(PORTS)}")
    rewrite(c, "two")
    seen, end = {}, time.monotonic() + 120
    while not any("get=two" in answer for answer in seen):
        if time.monotonic() > end:
            raise RuntimeError("the host never took the rewrite")
        answer = bidder.ask("new" if ATTACHED else "reused")
        seen[answer] = seen.get(answer, 0) + 1
        time.sleep(0.01)
    note(seen)
    wrong = {a: n for a, n in seen.items() if "rows=" in a and f"rows={ROWS + 1} " not in a}
    return not wrong, f"expected {ROWS + 1} rows or NotReadyException from each view, got {wrong or 'that'}"


run(scenario)
