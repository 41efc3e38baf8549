#!/usr/bin/env python3
"""A bad sector in log/ is never taken for damage, so a lone origin does not save the table that it has in memory (O26, G1).

Version 2 is a snapshot, the log and a delta. One sector of a closed log file gives EIO. The origin meets it every 20 s,
but writes no fresh snapshot. After its next restart it never becomes ready, and the table is lost.
With --control the same sector reads as zeros, which the origin survives.
"""
import random, time
from rig import CONTROL, must, raft_snapshot, run, until


def test(c):
    o, r = c.o, random.Random(1)
    rows = {f"user-{i}": {"v": r.randbytes(20).hex()} for i in range(3000)}
    c.publish(rows)
    for i in range(200):
        rows[f"user-{i}"] = {"v": r.randbytes(100).hex()}
        c.write({"op": "put", "key": f"user-{i}", "tags": rows[f"user-{i}"]})
    rows["user-2999"] = {"v": "built"}
    c.publish(rows, "--wait")
    rows |= raft_snapshot(c)
    o.stop()
    o.start()
    must("the origin", o.ready)  # Closes the log's file, as the next hour would.
    file = max((o.dir / "log").glob("*.log"), key=lambda f: f.stat().st_size)
    if CONTROL:
        with open(file, "r+b") as f:
            f.seek(8192)
            f.write(bytes(512))
    else:
        c.bad_sector(file, 8192)
    for i in range(50):
        c.write({"op": "delete", "key": "nobody"})
        time.sleep(1)
    print("check:", c.cli("check"))
    print(c.ok("versions"))
    print(*o.log().splitlines()[-6:], sep="\n")
    o.stop()
    o.start()
    if not until(o.ready, 60):
        return (
            False,
            f"expected the origin to be ready after a restart, got after 60 s: {o.raw('/readyz')[1].decode().strip()}",
        )
    host = c.subs[0]
    host.kill()
    host.dir = c.dir / "empty"
    host.start()
    got = {row["key"]: row["tags"] for row in must("the subscriber", host.dump)[1]}
    return (
        got == rows,
        f"expected every row after a restart, got {sum(got.get(k) == v for k, v in rows.items())} of {len(rows)}, and {len(got.keys() - rows.keys())} others",
    )


run(test, bad_sectors=True, subs=1)
