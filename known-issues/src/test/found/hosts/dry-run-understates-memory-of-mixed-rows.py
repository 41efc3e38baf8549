#!/usr/bin/env python3
"""A table has a million rows, 58% of about 100 bytes and the rest of about 10. nodes.md promises that `publish --dry-run` reports M, the memory that
one version takes, and draining.md that a --memory-cap of 1.1 M holds it. --control makes all rows about 100 bytes."""


from drainlib import mixed_build, one_table
from rig import CONTROL, Cluster, js, note, run, until


def scenario():
    c = Cluster().wait()
    build = mixed_build(1_000_000, 1 if CONTROL else 0.58)
    m = js(c.cli("publish", build, "--at", 0, "--dry-run", "--json", quiet=True).stdout)["memory_bytes"]
    c.cli("publish", build, "--at", 0, quiet=True)
    taken = one_table(c)
    h = c.node("h", "subscriber", "--memory-cap", int(1.1 * m))
    ready = until(h.ready, 40)
    note(h.brief())
    return bool(ready), (
        f"expected a host with a cap of 1.1 M to become ready, with M = {m / 1e6:.0f} MB,"
        f" got {'that' if ready else 'none'}: with no cap the table takes {taken / 1e6:.0f} MB"
    )


run(scenario)
