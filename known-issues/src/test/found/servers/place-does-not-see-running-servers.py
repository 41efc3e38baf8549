"""Three table servers run, each started as in the manual's example, with one origin's address. An operator places a table through another origin.
`table place` is refused only unless three servers are running, so it must place the table. With --control the servers are given all the origins."""

import time

from placed import await_idle, servers
from rig import CONTROL, Cluster, FILL, run


def scenario():
    c = Cluster("o", 3).wait()
    everyone = c.origins
    c.origins = everyone if CONTROL else everyone[:1]
    ts = [s.wait() for s in servers(c, 3)]
    await_idle(c, 3)
    c.origins = everyone[1:2]
    c.publish(FILL)
    time.sleep(10)
    tries = [c.cli("table", "place", "default", ok=False)]
    while tries[-1].returncode and len(tries) < 4:
        tries.append(c.cli("table", "place", "default", ok=False))
    c.cli("table-servers", "list")
    return (
        tries[-1].returncode == 0,
        f"expected the table to be placed, as {sum(s.ready() for s in ts)} servers run, got: {tries[-1].said}",
    )


run(scenario)
