#!/usr/bin/env python3
"""A host with room for one version takes an hourly build, and then a nightly rewrite that turns out not to fit under its cap. java.md promises that a
version is loaded in the place of the old one only if it fits there, and that otherwise the old one stays current. So the host must answer reads again.
--control has no hourly build."""


from drainlib import build_of, mixed_build, rewrite
from rig import CONTROL, Cluster, DIR, file, must, note, run, table, until

PATIENCE = 60


def scenario():
    c = Cluster().wait()
    rewrite(c, "one")
    nightly = mixed_build(1_000_000, 0.58)
    canary = c.node("roomy", "subscriber")
    h = c.node("h", "subscriber", "--memory-cap", "100MB", "--drain-notice", "1s").wait()
    canary.wait()
    if not CONTROL:
        c.cli("cut", "--stamp", DIR / "hourly", quiet=True)
        file("hourly/part.jsonl", table({"u1": {"v": "hourly"}}))
        # The hold only brings the two builds close together. A host of 10 GB writes no checkpoint for 50 minutes after a delta.
        c.cli("publish", DIR / "hourly", "--changed-only", "--hold", "--wait", quiet=True)
    c.cli("publish", nightly, "--at", 0, "--force", quiet=True)
    if not CONTROL:
        c.cli("rollout", "resume", quiet=True)
    must("the host to try the rewrite", lambda: build_of(h) != "one" or h.status().get("left_behind"), 100, 0.05)
    back = until(lambda: h.ready() and build_of(h) in ("one", "mixed"), PATIENCE)
    note(h.brief())
    return bool(back), f"expected the host to be ready and answer reads within {PATIENCE} s, got {build_of(h)}"


run(scenario)
