#!/usr/bin/env python3
"""Two hosts of one zone hold the same two tables, and --max-unready allows one of them to be away. Each lacks room for two versions
of one table, and both tables are rewritten together. guarantees.md promises that no more of a slice's hosts in a zone are drained at once than
--max-unready allows. --control publishes the second table once the first has been rolled out."""

import time

from drainlib import build_of, one_table, rewrite
from rig import CONTROL, Cluster, background, must, run

TABLES = ["users", "ids"]


def scenario():
    c = Cluster("o", 1, "--max-unready", 50).wait()
    for name in TABLES:
        c.create(name)
        rewrite(c, "one", name=name)
    cap = int(1.3 * one_table(c, name="users"))
    flags = ["--table", ",".join(TABLES), "--drain-notice", "25s"]
    hosts = [c.node(f"h{i}", "subscriber", *flags, "--memory-cap", f"{name}={cap}") for i, name in enumerate(TABLES)]
    for h in hosts:
        h.wait()
    most = [0]

    def look():
        while True:
            # The first is asked again, so that the two were unready at one moment.
            away = [h.call("/readyz")[0] == 503 for h in (*hosts, hosts[0])]
            most[0] = max(most[0], 2 if all(away) else int(any(away)))
            time.sleep(0.05)

    background(look)
    done = lambda name: all(build_of(h, name) == "two" and h.call("/readyz", table=name)[0] == 200 for h in hosts)
    for name in TABLES:
        rewrite(c, "two", "--one-wave", name=name)
        if CONTROL:
            must("the rollout", lambda: done(name), 120)
    must("the rollouts", lambda: most[0] > 1 or all(map(done, TABLES)), 150)
    return most[0] <= 1, f"expected at most 1 of the zone's 2 hosts to be unready at once, got {most[0]}"


run(scenario)
