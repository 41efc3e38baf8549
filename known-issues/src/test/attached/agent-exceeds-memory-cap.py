#!/usr/bin/env python3
"""An agent with --memory-cap 200MB holds three tables. Each in turn grows to 130 MB and shrinks again.
The memory that they take together must stay under the cap.
--control: the same subscriber without --share."""
import time
from rig import CONTROL, must, noise, note, run, until

CAP, TABLES = 200_000_000, ("a", "b", "c")


def test(r):
    r.origin()
    for table in TABLES:
        r.create(table, "--no-builds")
    a = r.agent("a1", None if CONTROL else r.share(), "--table", ",".join(TABLES), "--memory-cap", CAP)
    must("the agent", a.ready)

    def taken():
        return (
            sum(a.status(t)["memory_bytes"] for t in TABLES)
            if CONTROL
            else sum(f.stat().st_blocks * 512 for f in a.share.iterdir())
        )

    most = 0
    for table in TABLES:
        level = lambda: until(lambda: a.status(table).get("position") == r.head[table], 30)
        for n in range(32):
            r.write(
                table, *({"op": "put", "key": f"k{n}-{i}", "tags": {"v": noise((n, i), 100) * 40}} for i in range(1000))
            )
        level()
        most = max(most, taken())
        for n in range(32):
            r.write(table, *({"op": "delete", "key": f"k{n}-{i}"} for i in range(1000)))
        level()
        time.sleep(14)
        note(table, "has shrunk again, and all take", taken())
    return most <= CAP * 1.1, f"expected at most the cap of {CAP} bytes, got {most}"


run(test)
