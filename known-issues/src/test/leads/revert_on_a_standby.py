#!/usr/bin/env python3
"""A bad writer overwrites a tag while a job that corrects it runs. A standby takes that build and takes over, and the
writer is reverted there. The tag must get the build's value, or be named, as on the primary. --control reverts there.
--rollback has a rollback in the build's place."""
import sys, time
from rig import CONTROL, DIR, FILL, Cluster, file, lines, must, run, spawn, table

ROLLBACK = "--rollback" in sys.argv


def scenario():
    c, standby = Cluster("o", 1).wait(), Cluster("s", 1, "--await-restore")
    c.publish(FILL | {"k": {"a": "right"}}, at=0)
    c.publish(FILL | {"k": {"a": "replaced"}}, "--force")
    follow = spawn("follow", "follow", "--from", c.urls, "--origin", standby.urls, "--reload")
    must("the copy", lambda: standby.o.read("k").get("rows") == [{"a": "replaced"}])
    c.cli("cut", "--stamp", DIR / "job", quiet=True)
    time.sleep(2)
    since = int(time.time())
    c.cli("write", file("bad.jsonl", lines([{"op": "set_tags", "key": "k", "tags": {"a": "junk"}}])), "--name", "etl")
    must("its copy", lambda: standby.o.row("k") == {"a": "junk"})
    job = file("job/rows.jsonl", table(FILL | {"k": {"a": "right"}})).parent
    c.cli(*["rollback"] if ROLLBACK else ["publish", job], "--wait", quiet=True)
    must("the reload", lambda: standby.versions()[1:] and standby.versions()[-1][1] == "live")
    follow.terminate()
    standby.cli("sources", "retire", "tidemark.followed", quiet=True)
    there = c if CONTROL else standby
    answer = there.cli("revert", "--writer", "etl", "--since", since, "--wait", ok=False)
    row, named = there.o.row("k"), answer.returncode == 1 and '"k"' in answer.said
    return row == {"a": "right"} or named, f"expected 'right' or NOT MENDED, got {row} and exit {answer.returncode}"


run(scenario)
