#!/usr/bin/env python3
"""The one origin that still has the table in memory never rewrites a snapshot that is damaged everywhere (O26, runbook.md).

Three origins. The live version's delta is damaged on all of them, and two restart, as when their rack loses power.
The third holds the table, and says that it can replace the snapshot. It waits for a majority to confirm its digest, which
the other two cannot do. With --control only one restarts, and all is well within seconds.
"""
import random
from rig import CONTROL, flip, must, run, until


def test(c):
    r = random.Random(1)
    rows = {f"user-{i}": {"v": r.randbytes(20).hex()} for i in range(3000)}
    stored = lambda: set.intersection(*({f.stem for f in (o.dir / "chunks").glob("*.durable")} for o in c.origins))
    c.publish(rows)
    first = must("the snapshot", stored)
    rows["user-1"] = {"v": "built"}
    c.publish(rows, "--wait")
    delta = must("the delta", lambda: stored() - first).pop()
    for o in c.origins:
        flip(o.dir / "chunks" / f"{delta}.chunks", 10)
    restarted = c.origins[2 if CONTROL else 1 :]
    for o in restarted:
        o.kill()
    for o in restarted:
        o.start()
    must("the loss to be seen", lambda: all("damaged on disk" in o.log() for o in c.origins))
    if until(lambda: all(o.ready() for o in c.origins), 120, 1):
        return True, "expected the snapshot to be rewritten from memory, got that"
    print("check:", c.cli("check"))
    print(*c.o.log().splitlines()[-4:], sep="\n")
    try:
        print("backup:", c.cli("backup", "--to", c.dir / "backup", t=20))
    except Exception as e:
        print("backup:", type(e).__name__)
    return (
        False,
        f"expected the snapshot to be rewritten from memory, got after 120 s: {restarted[0].raw('/readyz')[1].decode().strip()}",
    )


run(test, origins=3)
