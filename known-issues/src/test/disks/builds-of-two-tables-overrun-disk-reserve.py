#!/usr/bin/env python3
"""Builds of two tables at the same time are each promised the same free room, and together stop all writes (P22).

Needs root. Three origins each have 30 MB above --disk-reserve. Two jobs publish 20 MB each, to different tables. Both are accepted,
and every table's writes get 507 from then on. With --control they run one after the other, and the second gets no_room.
"""
import base64, random, shutil, time
from rig import CONTROL, must, own_mounts, run, small_disk, until

RESERVE = 512 << 20
SPARE = 30


def test(c):
    o, r, tables = c.o, random.Random(1), ["users", "devices"]
    c.publish({"campaign": {"on": "1"}})
    for name in tables:
        must("a table", lambda: c.cli("table", "create", name)[0] == 0)
    file = c.table(
        "rows.jsonl", {f"key-{i}": {"v": base64.b64encode(r.randbytes(200)).decode()} for i in range(100_000)}
    )
    spare = lambda n=o: shutil.disk_usage(n.dir).free - RESERVE
    time.sleep(2)
    for n in c.origins:
        (n.dir / "other-data").write_bytes(bytes(spare(n) - (SPARE << 20)))
    time.sleep(5)
    jobs = []
    for name in tables:
        jobs.append(c.spawn("publish", file, "--at", 0, "--table", name, "--timeout", "90s"))
        if CONTROL:
            jobs[-1].wait(100)
            time.sleep(6)
    for job in jobs:
        print(job.communicate(timeout=100)[0].strip().splitlines()[-4:], "exits with", job.returncode)
    write = lambda: o.call("/v1/changes", {"writer": "w", "seq": 1, "changes": [{"op": "delete", "key": "campaign"}]})
    time.sleep(3)
    if until(lambda: write()[0] == 200, 45, 1):
        return True, "expected writes to go on, got that"
    return (
        False,
        f"expected no_room for one build and writes to go on, got exits {[j.returncode for j in jobs]}, a disk {-spare() >> 20} MB below its reserve, and after 45 s {write()}",
    )


own_mounts()
run(
    test,
    before=lambda c: [small_disk(o, "600m") for o in c.origins],
    origins=3,
    origin_args=("--disk-reserve", RESERVE),
)
