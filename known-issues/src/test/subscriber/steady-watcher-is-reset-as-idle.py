#!/usr/bin/env python3
"""A watcher that takes an event every 10 ms, with a few bytes queued, is reset as one that took nothing for a minute.

One write changes 7,500 small rows, and one more row follows. The control sends them 500 at a time, each a second apart.
"""
import time
from rig import CONTROL, Host, must, run

ROWS = 7500


def test(rig):
    rig.origin()
    rig.create("t", builds=False)
    host = Host(rig, "h1", "t", heap="2g")
    state = lambda: host.ask("watched").split(" ", 2)
    host.ask("watch 10")
    must("the watch", lambda: state()[0] == "0")
    size = 500 if CONTROL else ROWS
    for first in range(0, ROWS, size):
        rig.write("t", *({"op": "put", "key": f"c{i}", "tags": {"n": "1"}} for i in range(first, first + size)))
        time.sleep(1)
    at = rig.put("t", "last", n="1")
    must("the watch's end", lambda: int((s := state())[0]) >= at or "," in s[2], 200, 1)
    _, pause, resets = state()
    return (
        "," not in resets,
        f"expected only the first reset for a watcher whose longest pause was {pause} ms, got {resets}",
    )


run(test)
