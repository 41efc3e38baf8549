"""A nightly build is bad, and hourly scoring jobs are published before anybody notices. The runbook's `diff OLD NEW`
and `rollback --to OLD` must bring back a table that was live a minute ago, and that the origins still read from. The
control has no hourly builds."""

import time

from rig import CONTROL, inc, run
from story import Site


def scenario():
    site = Site()
    site.by("service", inc("u0"))
    cut = site.cut()
    rows = site.export(cut)
    for i in range(10):
        rows[f"u{i}"]["tags"]["consent"] = "BAD"
    site.build(cut, rows.values())
    for hour in range(0 if CONTROL else 2):
        site.by("service", inc("u0"))
        site.build(site.cut(), [{"key": "u100", "tags": {"score": str(hour)}}], "--merge")
    time.sleep(10)
    site.cli("diff", 1, 2)
    done = site.cli("rollback", "--to", 1, "--wait", ok=False)
    got = site.row("u1")
    return got == site.rows["u1"], f"expected {site.rows['u1']} after the rollback, got {got} and {done.said[-200:]!r}"


run(scenario)
