"""A cluster of 0.5.0 is restored onto this release, while its host is rebooting. The leader is then restarted. Features beyond the backup's wait ten
minutes after a restore (upgrading.md), so the host, which is back within two, must be able to adopt. The control restarts no origin."""
import time

from rig import CONTROL, DIR, FILL, TM, Cluster, note, old, put, run, until


def scenario():
    c = Cluster("o", 1, tm=old()).wait()
    host = c.node("host", "subscriber")
    c.publish(FILL)
    host.wait()
    c.cli("backup", "--to", DIR / "backup", quiet=True)
    host.kill()
    c.tm = c.o.tm = TM
    c.o.wipe().start("--await-restore").wait()
    c.cli("restore", "--from", DIR / "backup", quiet=True)
    restored = time.monotonic()
    if not CONTROL:
        c.o.stop()
        c.o.start("--await-restore").wait()
    until(lambda: "release-5-1" in c.features(), 25)
    note(f"{time.monotonic() - restored:.0f} s after the restore:", c.features())
    host.start()
    c.write(put("new", {"a": "1"}))

    def adopted():
        c.cli("adopt", ok=False)
        return until(lambda: host.read("new").get("rows") == [{"a": "1"}], 12)

    fed = until(adopted, 60)
    return (
        bool(fed),
        f"expected the host to adopt the table, got {host.brief()}, and {c.cli('check', ok=False, quiet=True).said!r}",
    )


run(scenario)
