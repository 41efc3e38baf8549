#!/usr/bin/env python3
"""A host is widened from a slice to the whole table, and is live. It is killed at once, and the origin is down. It should rebuild the table from its disk. --control: it runs 40 s first."""
import time
from rig import CONTROL, Cluster, FILL, Node, inc, must, run, until


def scenario():
    c = Cluster().wait()
    c.publish(FILL)
    host = Node(c, "host", "subscriber").start("--table", "default:0/2").wait()
    c.write(*(inc(k) for k in FILL))
    c.publish({k: {**v, "n": "1", **({"b": "1"} if k == "u1" else {})} for k, v in FILL.items()})
    time.sleep(15)
    host.stop()
    host.start().wait()
    before = must("the rows", lambda: host.read(*FILL).get("rows"))
    time.sleep(40 if CONTROL else 1)
    host.kill()
    c.o.kill()
    host.start()
    return (
        until(lambda: host.read(*FILL).get("rows") == before, 70),
        f"expected the table from its disk, got {host.brief()}",
    )


run(scenario)
