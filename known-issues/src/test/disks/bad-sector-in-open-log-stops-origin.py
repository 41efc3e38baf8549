#!/usr/bin/env python3
"""One unreadable sector in the newest log file stops an origin at every start, though its journal and both peers have that log (G18).

Three origins. One is killed, and a sector of the log file that it was writing gives EIO, as after a power cut.
It exits with `tidemark: Input/output error`, and names no file. With --control the sector reads as zeros, and the origin mends it.
"""
import random
from rig import CONTROL, must, run, until


def test(c):
    o, r = c.origins[2], random.Random(1)
    c.publish({"user": {"v": "1"}})
    for i in range(100):
        c.write({"op": "put", "key": f"user-{i}", "tags": {"v": r.randbytes(200).hex()}})
    file = must(
        "its log", lambda: next((f for f in (o.dir / "log").glob("*_open.log") if f.stat().st_size > 16384), None)
    )
    o.kill()
    if CONTROL:
        with open(file, "r+b") as f:
            f.seek(8192)
            f.write(bytes(512))
    else:
        c.bad_sector(file, 8192)
    for _ in range(3):
        o.start()
        until(lambda: o.ready() or o.p.poll() is not None, 60)
        if o.ready():
            return True, "expected the origin to mend its log, got that"
        o.kill()
    return (
        False,
        f"expected the origin to mend its log, got exit {o.p.returncode} at three starts: {o.log().splitlines()[-1]}",
    )


run(test, bad_sectors=True, origins=3)
