#!/usr/bin/env python3
"""A bad build stays live for longer than the past reaches, which is 24 hours by default and `--log-retention 25s` here. A writer then
overwrites some of its scores, the operator rolls the build back, and reverts the writer. Without that writer the rows would hold the good
version's scores, so the revert must give those or name the rows. --control: all this happens soon after the build."""
from pastlib import cut, exported, finish, revert, second, send, start, tags
from rig import CONTROL, must, run


def main():
    users = [f"user-{i}" for i in range(10)]
    c = start({user: {"score": "good"} for user in users}, "o", 1, "--log-retention", "90s" if CONTROL else "25s")
    host = c.node("host", "subscriber").wait()
    cut(c)  # Keeps version 1 restorable, as the default retention of 48 hours does for a second day.
    before = second()
    second()
    job = cut(c)
    rows = [
        {**row, "tags": {"score": "from the bad build"}} if row["key"] in users else row for row in exported(c, job)
    ]
    finish(c, job, rows, quiet=True)
    if not CONTROL:
        gone = lambda: c.o.call(f"/v1/history/read?at_time={before}", {"keys": ["u1"]})[0] == 409
        must("version 1 to leave the past", gone, 120, 1)
    since = second()
    send(c, "etl", *(tags(user, score="from the bad writer") for user in users))
    c.cli("rollback", "--to", 1, "--wait")
    r = revert(c, "etl", since)
    if r.returncode:
        return True, "expected the good scores or a refusal, got a refusal"
    got = sorted({host.row(user)["score"] for user in users if not r.names(user)})
    return got in ([], ["good"]), f"expected the score ['good'] in the rows that are not named, got {got}"


run(main)
