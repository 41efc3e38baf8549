#!/usr/bin/env python3
"""A writer spoils some scores while a nightly job runs, and the build is published. The writer is then reverted. A revert that
exits with 0 must leave none of the writer's values. --control: the writer comes after the publish."""
from pastlib import cut, exported, finish, revert, second, send, start, tags
from rig import CONTROL, run


def main():
    users = [f"user-{i}" for i in range(10)]
    c = start({user: {"score": "good"} for user in users})
    host = c.node("host", "subscriber").wait()
    since = second()
    job = cut(c)
    rows = [{**row, "tags": {**row["tags"], "night": "1"}} for row in exported(c, job)]
    spoil = lambda: send(c, "etl", *(tags(user, score="bad") for user in users))
    if not CONTROL:
        spoil()
    finish(c, job, rows, "--force=size", quiet=True)
    if CONTROL:
        spoil()
    code = revert(c, "etl", since).returncode
    got = sorted({host.row(user)["score"] for user in users})
    return (
        code != 0 or got == ["good"],
        f"expected the score ['good'] or an exit code other than 0, got {got} and {code}",
    )


run(main)
