#!/usr/bin/env python3
"""A removed origin has exited with 0. It is restarted on the same directory while the others are down, and should exit again. --control: the others run."""
from rig import CONTROL, Cluster, must, note, run, until


def scenario():
    c = Cluster("o", 3).wait()
    gone = c.origins.pop()
    must("remove", lambda: c.o.call("/v1/origins/remove?name=o3", {})[0] == 200)
    note("exit", gone.p.wait(60))
    for o in c.origins * (not CONTROL):
        o.kill()
    gone.start()
    until(lambda: gone.p.poll() is not None, 60)
    return gone.p.poll() == 0, f"expected exit 0, got {gone.p.poll()} after 60 s, and {gone.status().get('reason')!r}"


run(scenario)
