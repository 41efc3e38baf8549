#!/usr/bin/env python3
"""A host runs with --behind-after 2m. It has just begun its notice of 20 s when its origin stops answering. The details of draining.md promise that
a host which reaches no origin keeps serving, and is ready again within 5 s if it was giving notice. --control leaves --behind-after at its default."""

import time

from drainlib import build_of, one_table, rewrite
from rig import CONTROL, Cluster, must, run


def scenario():
    c = Cluster().wait()
    rewrite(c, "one")
    flags = [
        "--memory-cap",
        int(1.3 * one_table(c)),
        "--drain-notice",
        "20s",
        *["--behind-after", "2m"] * (not CONTROL),
    ]
    h = c.node("h", "subscriber", *flags).wait()
    rewrite(c, "two")
    must("the notice", lambda: not h.ready(), 60, 0.02)
    c.o.pause()
    start, ready_after, refused = time.monotonic(), None, 0
    while time.monotonic() - start < 26:
        if ready_after is None and h.ready():
            ready_after = round(time.monotonic() - start, 1)
        refused += build_of(h) == "error not_ready"
        time.sleep(0.02)
    return (
        ready_after is not None and ready_after < 10 and not refused,
        f"expected it ready again in about 5 s and no read refused, got ready after {ready_after} s and {refused} reads refused",
    )


run(scenario)
