#!/usr/bin/env python3
"""A build is published with --hold. Only after that does a bad writer overwrite two tags, one that the build changed and one that it did not. Other writers
are busy, so the origin stores a fresh snapshot before the rollout is resumed. A revert must give both tags the build's values, as the writer
did not write between the build's cut and its publish. With --control the other writers are quiet."""

import time

from more import as_writer, churn, fresh_snapshots, second, set_tags
from rig import CONTROL, Cluster, FILL, file, must, note, put, run, table, until


def scenario():
    c = Cluster("o", 1).wait()
    c.publish({**FILL, "ann": {"tier": "silver"}, "bob": {"tier": "gold"}}, at=0)
    hosts = [c.node(f"h{i}", "subscriber") for i in range(3)]
    for h in hosts:
        h.wait()
    must("the past", lambda: c.o.call("/v1/history", {"keys": ["u1"]})[0] == 200)
    c.write(put("churn0", {"pad": "0"}))
    build = file(
        "night.jsonl", table({**FILL, "ann": {"tier": "platinum"}, "bob": {"tier": "gold"}, "churn0": {"pad": "0"}})
    )
    c.cli("publish", build, "--at", c.head(), "--hold")
    must("a canary", lambda: any(h.status().get("version") == 2 for h in hosts))
    if c.versions()[-1][1] == "live":
        raise RuntimeError("the rollout was not held")
    second()
    since = second()
    as_writer(c, "etl", 1, set_tags("ann", tier="BAD"), set_tags("bob", tier="BAD"))
    if not CONTROL:
        churn(c, 70)
        until(lambda: fresh_snapshots(c, 2), 100)
    note("fresh snapshots of the build:", fresh_snapshots(c, 2))
    c.cli("rollout", "resume")
    must("the build to be live", lambda: c.versions()[-1][1] == "live")
    c.cli("writers", "block", "etl")
    tiers = lambda: [hosts[0].row(key)["tier"] for key in ("ann", "bob")]

    def revert(*flags):
        r = c.cli("revert", "--writer", "etl", "--since", since, "--wait", *flags, ok=False)
        time.sleep(1)
        return f"{tiers()} and exit {r.returncode}"

    got, right = revert(), tiers() == ["platinum", "gold"]
    if not right:
        got += ", and with --over-builds " + revert("--over-builds")
    return right, f"expected ['platinum', 'gold'] after the revert, got {got}"


run(scenario)
