#!/usr/bin/env python3
"""One unreadable sector in a delta's .index file keeps an origin unready, though both peers have that delta (G18, bulk.md).

Three origins hold version 2 as a snapshot and a delta. One restarts, and the first sector of the delta's index gives EIO.
The origin never replaces the file. It calls its whole disk broken and mended once a second.
With --control the same sector reads as zeros, and the delta is fetched again at once.
"""
import random
from rig import CONTROL, must, run, until


def test(c):
    o, r = c.origins[2], random.Random(1)
    rows = {f"user-{i}": {"v": r.randbytes(20).hex()} for i in range(3000)}
    stored = lambda: set((o.dir / "chunks").glob("*.durable"))
    c.publish(rows)
    first = must("the snapshot", stored)
    rows["user-1"] = {"v": "built"}
    c.publish(rows, "--wait")
    file = must("the delta", lambda: stored() - first).pop().with_suffix(".index")
    o.stop()
    if CONTROL:
        file.write_bytes(bytes(file.stat().st_size))
    else:
        c.bad_sector(file, 0)
    o.start()
    if until(o.ready, 100):
        return True, "expected the origin to mend itself from its peers, got that"
    print("check:", c.cli("check"))
    print(*o.log().splitlines()[-4:], sep="\n")
    return (
        False,
        f"expected the origin to mend itself from its peers, got after 100 s: {o.raw('/readyz')[1].decode().strip()}",
    )


run(test, bad_sectors=True, origins=3)
