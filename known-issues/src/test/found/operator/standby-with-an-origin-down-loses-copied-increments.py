"""A cluster is restored, and gets a new standby, one of whose three origins is down. Frequency caps go on being counted.
`follow` copies each write exactly once, so the standby must end with the primary's rows (standby.md).
The control leaves all three up. A follower that waits for the third origin also holds."""

import time

from rig import CONTROL, Cluster, DIR, FILL, inc, must, put, run, spawn, until

KEYS = [f"cap{i}" for i in range(100)]


def scenario():
    c = Cluster("p", 1).wait()
    c.publish(FILL)
    c.write(put("first", {"a": "1"}))
    c.cli("backup", "--to", DIR / "backup")
    c.o.wipe().start("--await-restore")
    s = Cluster("s", 3, "--await-restore")
    must("the restore", lambda: c.cli("restore", "--from", DIR / "backup", ok=False).returncode == 0)
    must("the standby", lambda: [o["problem"] for o in s.o.get("/v1/origins").get("origins", [])] == [None] * 3)
    down = next(o for o in reversed(s.origins) if o is not s.leader())
    if not CONTROL:
        down.kill()
    c.write(*[inc(k, ttl="2s") for k in KEYS])
    time.sleep(7)  # These windows end.

    def follow():
        return spawn("follow", "follow", "--origin", s.urls, "--from", c.urls, "--reload")

    follower = follow()
    until(lambda: s.o.read("first").get("rows"), 30)
    c.write(*[inc(k, ttl="1h") for k in KEYS], put("last", {"a": "1"}))
    until(lambda: s.o.read("last").get("rows", [None])[0], 15)

    if not CONTROL:
        down.start()
    s.wait()
    if follower.poll() is not None:
        follow()
    must("the copy", lambda: s.o.row("last"))
    must("release-5 on the standby", lambda: "release-5" in s.features())
    time.sleep(3)
    there, here = (must("a read", lambda: x.o.read(*KEYS).get("rows")) for x in (c, s))
    if there != [{"n": "1"}] * len(KEYS):
        raise RuntimeError("the primary itself is wrong")
    s.cli("check", ok=False)
    wrong = [b for a, b in zip(there, here) if a != b]
    return (
        not wrong,
        f"expected all {len(KEYS)} counters to be 1 on the standby, got {len(wrong)} that differ: {wrong[:3]}",
    )


run(scenario)
