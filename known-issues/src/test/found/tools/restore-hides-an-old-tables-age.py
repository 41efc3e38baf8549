"""The last whole build is old, and an hourly one has followed. `check` warns of the age. A restored table keeps its age, which is that of its last
whole build, so `check` must still warn. --subscriber backs up the host. The control has no hourly build."""
import sys
import time

from rig import CONTROL, DIR, FILL, Cluster, file, run, table

AGE = 45


def scenario():
    c = Cluster("o", 1).wait()
    host = c.node("host", "subscriber")
    c.publish(FILL)
    host.wait()
    time.sleep(AGE)
    if not CONTROL:
        c.cli("cut", "--stamp", DIR / "hourly", quiet=True)
        file("hourly/rows.jsonl", table({"u2": {"a": "hourly"}}))
        c.cli("publish", DIR / "hourly", "--changed-only", "--wait", quiet=True)
    check = ["check", "--max-version-age", f"{AGE}s"]
    if "was built" not in c.cli(*check, ok=False).said:
        raise RuntimeError("no warning before the backup")
    before = c.o.get("/v1/fleet")["version_age_ms"]
    c.cli("backup", "--to", DIR / "backup", *["--subscriber", host.url] * ("--subscriber" in sys.argv), quiet=True)
    host.stop()
    c.o.wipe().start("--await-restore").wait()
    c.cli("restore", "--from", DIR / "backup", quiet=True)
    after = c.o.get("/v1/fleet")["version_age_ms"]
    return (
        after >= before,
        f"expected an age of at least {before} ms, got {after} ms, and {c.cli(*check, ok=False, quiet=True).said!r}",
    )


run(scenario)
