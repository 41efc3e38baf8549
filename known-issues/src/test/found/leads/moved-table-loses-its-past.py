#!/usr/bin/env python3
"""A table is moved to table servers with `table place`, and then grows past a third of the origin's spare disk, where none of it is stored. A bad writer
overwrites a tag, and other writes bring on a fresh snapshot. The servers have ample disk, so the past must be kept: `get --at-time` and `revert` must work.
With --control the table is created placed. It needs root, to give the origin a small disk."""

import shutil
import time

from more import as_writer, churn, fresh_snapshots, own_mounts, second, set_tags, small_disk, unmounting
from placed import await_idle, check, servers
from rig import CONTROL, Cluster, DIR, FILL, must, noise, note, run


def scenario():
    own_mounts()
    small_disk(DIR / "o1", "size=480m")
    c = Cluster("o", 1).wait()
    servers(c, 3)
    await_idle(c, 3)
    c.create("users", *["--placed"] * CONTROL)
    small = {**FILL, "ann": {"tier": "gold"}}
    c.publish(small, name="users")
    if not CONTROL:
        c.cli("table", "place", "users")
    large = {**small, **{f"n{i}": {"pad": noise(i, 8000)} for i in range(25_000)}}
    c.publish(large, "--force", name="users")
    second()
    good = second()
    bad = second()
    as_writer(c, "etl", 1, set_tags("ann", tier="BAD"), table="users")
    second()
    churn(c, 70, "users")
    must("a fresh snapshot", lambda: fresh_snapshots(c, 2), 100)
    time.sleep(5)
    note("the origin's disk:", shutil.disk_usage(DIR / "o1"), "; check:", check(c))
    read = c.cli("get", "ann", "--at-time", good, "--table", "users", ok=False)
    revert = c.cli("revert", "--writer", "etl", "--since", bad, "--wait", "--table", "users", ok=False)
    tier = c.o.row("ann", "users")["tier"]
    return "gold" in read.stdout and tier == "gold", (
        f"expected gold from `get --at-time` and after `revert`, got {read.said[:150]!r}, and {tier} after a revert that exited with {revert.returncode}"
    )


run(unmounting(scenario, DIR / "o1"))
