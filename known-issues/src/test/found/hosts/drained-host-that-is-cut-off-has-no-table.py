#!/usr/bin/env python3
"""A host with room for one version is drained for a rollback, and its origin stops answering during the notice. The brief promises that a host which
is cut off keeps serving its last consistent version, and draining.md that it "loads the version from its disk" and that one that reaches no
origin keeps serving. So it must answer reads, from either version, while the outage lasts. --control has no outage."""

import time

from drainlib import build_of, one_table, rewrite
from rig import CONTROL, Cluster, must, noise, note, put, run, until

OUTAGE = 60


def scenario():
    c = Cluster().wait()
    rewrite(c, "one")
    h = c.node("h", "subscriber", "--memory-cap", int(1.2 * one_table(c)), "--drain-notice", "4s").wait()
    for i in range(60):  # The day's changes, between the two builds.
        c.write(*[put(f"hot{j}", {"x": noise((i, j), 400)}) for j in range(1000)])
    rewrite(c, "two")
    must("the rewrite", lambda: h.ready() and build_of(h) == "two" and c.versions()[-1][1] == "live")
    time.sleep(5)
    c.cli("rollback")
    must("the notice", lambda: not h.ready(), 60, 0.02)
    time.sleep(1)
    if not CONTROL:
        c.o.pause()
    time.sleep(4)
    answers = until(lambda: build_of(h) in ("one", "two"), OUTAGE)
    got = build_of(h)
    note(h.brief())
    c.o.thaw()
    must("the rollback", lambda: h.ready() and build_of(h) == "one")
    return bool(answers), f"expected the host to answer reads within {OUTAGE} s of the notice's end, got {got}"


run(scenario)
