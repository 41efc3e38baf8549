#!/usr/bin/env python3
"""A restarted origin keeps log that the cluster has dropped until it has caught up, which a full disk prevents for ever (G18, O23, runbook.md).

Needs root. Three origins, one with a disk of 150 MB. A forgotten cut holds the log, and that disk fills up. As the runbook says,
the operator releases the cut, and the others drop their log. The full origin was restarted, as a shorter --log-retention needs.
It keeps all its useless log, stays full, and never becomes ready. With --control it is not restarted.
With --away the disk has 400 MB and is not full. The origin is down while the others drop 200 MB of log and save 200 MB more, and fills its own disk
on its return. With --away --control it returns with an empty folder.
"""
import base64, random, shutil, sys
from rig import CONTROL, must, own_mounts, run, small_disk, until


def test(c):
    o, r = c.origins[2], random.Random(1)
    log_mb = lambda n: sum(f.stat().st_size for f in (n.dir / "log").iterdir()) >> 20
    tick = lambda: c.write({"op": "put", "key": "hot", "tags": {"v": "small"}})
    c.publish({f"user-{i}": {"v": str(i)} for i in range(1000)})
    cut = c.ok("cut").split()[-1].strip("()")

    def save(megabytes):
        for _ in range(megabytes):
            c.write({"op": "put", "key": "hot", "tags": {"v": base64.b64encode(r.randbytes(1 << 20)).decode()}})

    if AWAY:
        save(200)
        must("its log", lambda: log_mb(o) >= 199)
        o.stop()
    else:
        save(200)
        must("the disk to fill", lambda: shutil.disk_usage(o.dir).free < 1 << 20)
        if not CONTROL:
            o.stop()
            o.start()
    c.ok("cut", "release", cut)
    must("the others to drop their log", lambda: tick() and c.o.status()["log_bytes"] < 5 << 20, 150, 0.5)
    if AWAY:
        c.ok("cut")
        save(200)
        if CONTROL:
            shutil.rmtree(o.dir, ignore_errors=True)
        o.start()
    if until(lambda: tick() and o.ready() and shutil.disk_usage(o.dir).free > 5 << 20, 90, 0.5):
        return True, "expected the origin to free its disk and be ready, got that"
    print("check:", c.cli("check"))
    print(*o.log().splitlines()[-8:], sep="\n")
    return (
        False,
        f"expected the origin to free its disk and be ready, got {log_mb(o)} MB of log where its peers have {log_mb(c.o)} MB, and {o.raw('/readyz')[1].decode().strip()}",
    )


AWAY = "--away" in sys.argv
own_mounts()
run(
    test,
    before=lambda c: small_disk(c.origins[2], "400m" if AWAY else "150m"),
    origins=3,
    origin_args=("--log-retention", "10s"),
)
