"""A lone origin with no NTP comes back from an outage that it cannot measure, and a table with no deadlines goes on taking writes.
"A change's time is when this cluster saved it" (history.md), so a read of the past must not show a later write, and a revert
of the last minutes must find it. Deleting the origin's note of the boot clock stands for the reboot. The control keeps the note."""

import time

from rig import CONTROL, Cluster, FILL, put, run, until


def scenario():
    c = Cluster("o", 1, "--max-downtime", "2s").wait()
    c.publish(FILL)
    c.write(put("u1", {"a": "good"}))
    time.sleep(2)
    c.o.stop()
    for f in [] if CONTROL else c.o.dir.rglob("boot-clock"):
        f.unlink()
    time.sleep(40)
    quiet = int(time.time()) - 3  # The origin was down, and the row was still good.
    c.o.start()
    until(c.o.ready, 30)
    bad = {"writer": "etl", "seq": 1, "changes": [put("u1", {"a": "bad"})]}
    until(lambda: c.o.call("/v1/changes", bad)[0] == 200, 10)
    time.sleep(2)
    c.o.stop()  # The operator vouches for the clock, which ends any doubt.
    c.o.flags = ["--max-downtime", "1h"]
    c.o.start().wait()
    if c.send(bad)[0] != 200:
        raise RuntimeError("the write is refused")
    time.sleep(2)
    c.cli("history", "u1", ok=False)
    then = c.cli("get", "u1", "--at-time", quiet, ok=False)
    revert = c.cli("revert", "--writer", "etl", "--since", quiet, "--wait", ok=False)
    shown = '"bad"' in then.stdout and then.returncode == 0
    left = revert.returncode == 0 and c.o.row("u1") == {"a": "bad"}
    return not shown and not left, (
        f"expected the row to be good before the write and after the revert, got {then.stdout.splitlines()[:1]} before it, "
        f"and {c.o.row('u1')} after a revert that exited with {revert.returncode}"
    )


run(scenario)
