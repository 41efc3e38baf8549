#!/usr/bin/env python3
"""One partition feeds a counter: an increment that lives an hour, then one of 5 that lives 5 s, which joins that window. After a restore it sends both again with `made`.
In between, another writer's reset of the counter is refused, as its write also adds to a text, so nothing of it is saved. The counter must end as it was.
With --control that writer sends nothing."""

import shutil
import time

from more import second, set_tags
from rig import CONTROL, Cluster, DIR, FILL, inc, must, note, put, run


def scenario():
    c = Cluster("o", 1).wait()
    c.publish({**FILL, "ann": {"n": "text"}}, at=0)
    must("writers to be named", lambda: c.o.call("/v1/history", {"keys": ["u1"]})[0] == 200)

    def send(offset, *changes):
        body = {
            "source": "clicks-0",
            "after": offset - len(changes),
            "through": offset,
            "changes": [{**x, "offset": offset} for x in changes],
        }
        code, out = c.send(body)
        if code != 200:
            raise RuntimeError(out)

    send(-1)
    c.write(put("first", {"a": "1"}))
    c.cli("backup", "--to", DIR / "backup")
    long = inc("cap", 1, ttl="1h", made=second())
    send(0, long)
    short = inc("cap", 5, ttl="5s", made=second())
    send(1, short)
    before = c.o.row("cap")
    c.o.kill()
    shutil.rmtree(c.o.dir)
    time.sleep(6)
    c.o.start("--await-restore").wait()
    c.cli("restore", "--from", DIR / "backup")
    send(0, long)
    if not CONTROL:
        head = c.head()
        reset = {**set_tags("cap", n="0"), "ttl": "1h"}
        code, out = c.o.call("/v1/changes", {"writer": "etl", "seq": 1, "changes": [reset, inc("ann")]})
        note("the other writer gets", code, out)
        if code // 100 != 4 or c.head() != head:
            raise RuntimeError("the reset was not refused")
    send(1, short)
    after = c.o.row("cap")
    note(c.cli("log", "--after", c.head() - 2, ok=False, quiet=True).said)
    return after == before, f"expected the counter to end as it was, {before}, got {after}"


run(scenario)
