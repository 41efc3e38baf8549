#!/usr/bin/env python3
"""A build is rolled back after a bad writer has overwritten a tag, and the writer is reverted once the restored version's
own time has left the past. The tag must get the restored version's value, or be named. --control reverts at once."""
import time
from rig import CONTROL, FILL, Cluster, file, lines, run


def scenario():
    c = Cluster("o", 1, "--log-retention", "40s").wait()
    c.publish(FILL | {"k": {"a": "good"}}, at=0)
    c.publish(FILL | {"k": {"a": "rolled back"}}, "--force")
    time.sleep(25)
    since = int(time.time())
    c.cli("write", file("bad.jsonl", lines([{"op": "set_tags", "key": "k", "tags": {"a": "junk"}}])), "--name", "etl")
    c.cli("rollback", "--wait")
    time.sleep(0 if CONTROL else since + 28 - time.time())
    answer = c.cli("revert", "--writer", "etl", "--since", since, "--wait", ok=False)
    row = c.o.row("k")
    named = answer.returncode == 1 and '"k"' in answer.said
    return row == {"a": "good"} or named, f"expected 'good' or NOT MENDED, got {row} and exit {answer.returncode}"


run(scenario)
