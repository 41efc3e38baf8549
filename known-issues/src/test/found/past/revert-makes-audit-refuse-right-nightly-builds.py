#!/usr/bin/env python3
"""A nightly job reads a warehouse, and stamps by offsets. A direct writer adds 100 to each counter, and is reverted. The next two nights'
builds are right, and so are their stamps, so they must be published with no flag. --control: the writer is not reverted."""
import json
from pastlib import revert, second, send, start
from rig import CONTROL, FILL, file, inc, run, table


def main():
    users = [f"user-{i}" for i in range(300)]
    c = start({user: {"n": "0"} for user in users})
    days = []

    def day():
        """The source counts each user once, and the job publishes what the warehouse has."""
        after = len(days) * len(users) - 1
        changes = [inc(user, offset=after + 1 + i) for i, user in enumerate(users)]
        if c.send({"source": "tags-0", "after": after, "through": after + len(users), "changes": changes})[0] != 200:
            raise RuntimeError("the source's write was refused")
        days.append(1)
        rows = {**FILL, **{user: {"n": str(len(days))} for user in users}}
        file(f"night{len(days)}/rows.jsonl", table(rows))
        stamp = file(
            f"night{len(days)}/_stamp.json", json.dumps({"offsets": {"tags-0": after + len(users)}, "rows": len(rows)})
        )
        return c.cli("publish", stamp.parent, "--wait", ok=False).returncode

    if day():
        raise RuntimeError("the first night was refused")
    since = second()
    send(c, "etl", *(inc(user, 100) for user in users))
    if not CONTROL and revert(c, "etl", since).returncode:
        raise RuntimeError("the revert was refused")
    codes = [day(), day()]
    return codes == [0, 0], f"expected both nights to be published, got the exit codes {codes}"


run(main)
