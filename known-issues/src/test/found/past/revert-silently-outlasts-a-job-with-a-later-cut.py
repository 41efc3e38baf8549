#!/usr/bin/env python3
"""A writer spoils some scores, and adds a row for a user who is new. A nightly job then takes its cut, and works out every score afresh.
The writer is reverted while the job runs. Reverted values are only said to outlast a job whose cut is from before the writer's changes,
and `publish` then says so. So this build's scores and its new user must go live, or `publish` must refuse or speak of the revert.
--control: the revert comes before the cut."""
from pastlib import cut, exported, finish, revert, second, send, start, tags
from rig import CONTROL, run


def main():
    users = [f"user-{i}" for i in range(10)]
    c = start({user: {"score": "yesterday"} for user in users})
    host = c.node("host", "subscriber").wait()
    since = second()
    users.append("newcomer")
    send(c, "etl", *(tags(user, score="bad") for user in users))
    if CONTROL:
        revert(c, "etl", since)
    job = cut(c)
    rows = [row for row in exported(c, job) if row["key"] not in users] + [
        {"key": user, "tags": {"score": "today"}} for user in users
    ]
    if not CONTROL and revert(c, "etl", since).returncode:
        return True, "expected today's scores or a refusal, got a refusal of the revert"
    r = finish(c, job, rows, ok=False)
    if r.returncode or "revert" in r.said:
        return True, "expected today's scores, a refusal or a notice, got a refusal or a notice"
    got = sorted({str(host.row(user)) for user in users})
    return (
        got == ["{'score': 'today'}"],
        f"expected today's score in 11 rows, a refusal or a notice, got {got} and no word of it",
    )


run(main)
