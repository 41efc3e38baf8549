"""A host of 16 tables restarts, four times from the same disk, while one of three origins is frozen. One of its tables was dropped while it
was down, so it is ready only once that table's look-up has ended. The tables' look-ups go one after another, and each that tries the frozen
origin first waits 3 s for it. The control freezes no origin. With --old, all nodes are of OLD_CHECKOUT, which holds."""

import os
import sys
import time

import rig
from rig import CONTROL, Cluster, must, note, run

TABLES = [f"t{i}" for i in range(16)]


def scenario():
    if "--old" in sys.argv:
        rig.TM = os.environ["OLD_CHECKOUT"] + "/bin/tidemark"
    c = Cluster("o", 3).wait()
    for t in TABLES:
        must("a table", lambda: c.o.call(f"/v1/tables/{t}?builds=false", method="POST")[0] in (200, 201, 409))
    host = c.node("host", "subscriber", *[word for t in TABLES for word in ("--table", t)]).wait()
    time.sleep(3)
    host.stop()
    host.keep()
    c.cli("table", "drop", TABLES[-1], "--yes")
    leader = c.leader()
    if not CONTROL:
        next(o for o in c.origins if o is not leader).pause()
    time.sleep(3)
    waits = []
    for _ in range(4):
        host.go_back()
        began = time.monotonic()
        host.start().wait()
        waits.append(round(time.monotonic() - began, 1))
        note(f"ready after {waits[-1]} s")
        host.kill()
    return max(waits) < 9, f"expected the host to be ready within 9 s of each start, got {waits} s"


run(scenario)
