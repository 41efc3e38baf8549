#!/usr/bin/env python3
"""While a job holds a cut, an origin's scrub does not see that the live snapshot's index is damaged or its file is gone (O26, G1).

A lone origin has the table in memory. A job runs `cut --stamp`, as every pipeline does. One bit of the snapshot's .index file flips,
or with --missing the .chunks file goes. Two scrubs pass and find nothing, and `check` says OK. After a restart the table is lost.
With --control no cut is taken: the first scrub finds the same damage, and the origin writes the snapshot again.
"""
import random, sys, time
from rig import CONTROL, Node, must, run, until


def test(c):
    o, r, started = c.o, random.Random(1), time.monotonic()
    rows = {f"user-{i}": {"v": r.randbytes(20).hex()} for i in range(3000)}
    c.publish(rows)
    if not CONTROL:
        print(c.ok("cut", "--stamp", c.dir / "input"))
    time.sleep(3)
    file = max((o.dir / "chunks").glob("*.chunks"), key=lambda f: f.stat().st_size)
    if "--missing" in sys.argv:
        file.unlink()
    else:
        with open(file.with_suffix(".index"), "r+b") as f:
            byte = f.read(6)[5]
            f.seek(5)
            f.write(bytes([byte ^ 1]))
    while time.monotonic() < started + 205:
        c.write({"op": "delete", "key": "nobody"})
        time.sleep(1)
    print("check:", c.cli("check"))
    print(*o.log().splitlines()[-3:], sep="\n")
    o.stop()
    o.start()
    if not until(o.ready, 45):
        return (
            False,
            f"expected the origin to be ready after a restart, got after 45 s: {o.raw('/readyz')[1].decode().strip()}",
        )
    got = {row["key"]: row["tags"] for row in must("a subscriber", Node(c, "subscriber", "host").start().dump, 60)[1]}
    return (
        got == rows,
        f"expected every row after a restart, got {sum(got.get(k) == v for k, v in rows.items())} of {len(rows)}",
    )


run(test)
