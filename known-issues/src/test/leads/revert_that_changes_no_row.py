#!/usr/bin/env python3
"""While a job works out a new score, a bad writer sends the old one again, and is reverted. No row differs, but
the job's build must get its own score. --control sends junk for the score."""
from rig import CONTROL, DIR, FILL, Cluster, file, lines, put, run, table


def scenario():
    c = Cluster("o", 1).wait()
    c.publish(FILL | {"k": {"score": "old"}}, at=0)
    c.cli("cut", "--stamp", DIR / "job", quiet=True)
    c.cli("write", file("bad.jsonl", lines([put("k", {"score": "junk" if CONTROL else "old"})])), "--name", "etl")
    c.cli("revert", "--writer", "etl", "--since", "1h", "--wait")
    job = file("job/rows.jsonl", table(FILL | {"k": {"score": "new"}})).parent
    c.cli("publish", job, "--wait", ok=False)
    row = c.o.row("k")
    return row == {"score": "new"}, f"expected the job's score, got {row}"


run(scenario)
