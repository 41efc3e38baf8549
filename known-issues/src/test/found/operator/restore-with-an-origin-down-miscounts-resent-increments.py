"""All origins lose their disks, and one of the three new ones is down while the backup is restored. A source then resends
its increments with `made`. A counter that one partition feeds must end as it was (guarantees.md, Failures and recovery).
The control leaves all three origins up. A restore that refuses to go on without the third origin also holds."""

import time

from rig import CONTROL, Cluster, DIR, FILL, inc, must, run

WINDOW = 35


def send(c, after, records):
    changes = [{**r, "offset": after + 1 + i} for i, r in enumerate(records)]
    code, out = c.send({"source": "clicks-0", "after": after, "through": after + len(records), "changes": changes})
    if code != 200:
        raise RuntimeError(out)


def scenario():
    c = Cluster("o", 3).wait()
    c.publish(FILL)
    # An hour's window that is about to end has one click in the backup, and nine after it. The next window has one.
    end = int(time.time()) + WINDOW
    send(c, -1, [inc("cap", made=end - 3600, ttl="1h")])
    c.cli("backup", "--to", DIR / "backup")
    records = [inc("cap", made=int(time.time()), ttl="1h") for _ in range(9)]
    send(c, 0, records)
    if c.o.row("cap") != {"n": "10"}:
        raise RuntimeError("the first window ended too soon")
    time.sleep(max(0, end + 2 - time.time()))
    records.append(inc("cap", made=int(time.time()), ttl="1h"))
    send(c, 9, records[9:])
    before = c.o.row("cap")

    for o in c.origins:
        o.wipe()
    for o in c.origins:
        o.start("--await-restore")
    must("the new origins", lambda: [o["problem"] for o in c.o.get("/v1/origins").get("origins", [])] == [None] * 3)
    down = next(o for o in reversed(c.origins) if o is not c.leader())
    if not CONTROL:
        down.kill()
        time.sleep(7)
    if c.cli("restore", "--from", DIR / "backup", ok=False).returncode:
        down.start()
        must("the restore", lambda: c.cli("restore", "--from", DIR / "backup", ok=False).returncode == 0, step=2)
    elif not CONTROL:
        down.start()
    c.wait()
    must("release-5", lambda: "release-5" in c.features())
    send(c, 0, records)
    after = c.o.row("cap")
    return after == before, f"expected the counter to end as it was, {before}, got {after}"


run(scenario)
