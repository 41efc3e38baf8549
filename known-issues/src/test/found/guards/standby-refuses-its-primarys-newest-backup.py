"""A standby has copied the one erasure of `users`. The primary's backup, taken since, is restored on the standby under another name, or with
--dropped after both have dropped the table. It lacks no erasure, so it must pass (erasure.md). In the control the standby follows another table."""
import sys

from rig import CONTROL, DIR, FILL, Cluster, must, run, spawn

DROPPED = "--dropped" in sys.argv


def scenario():
    c, s = Cluster("o", 1), Cluster("s", 1, "--await-restore")
    followed = "other" if CONTROL else "users"
    s.wait().create(followed, "--await-restore")
    for name in {"users", followed}:
        c.wait().create(name)
        c.publish(FILL, name=name)
    spawn("follow", "follow", "--from", c.urls, "--origin", s.urls, "--table", followed)
    must("the copy", lambda: s.o.read("u1", table=followed).get("rows") == [FILL["u1"]])
    for name in {"users", followed}:
        c.write({"op": "erase", "key": "u1"}, table=name)
    must("the erasure's copy", lambda: s.o.read("u1", table=followed).get("rows") == [None])
    c.cli("backup", "--table", "users", "--to", DIR / "backup", quiet=True)
    if DROPPED:
        c.cli("table", "drop", followed, "--yes", quiet=True)
        must("the standby's drop", lambda: followed not in str(s.o.get("/v1/tables")))
    flags = ["--erasures", DIR / "backup", "--no-subscribers", *["--as", "drill"] * (not DROPPED)]
    r = s.cli("restore", "--from", DIR / "backup", *flags, ok=False)
    return r.returncode == 0, f"expected the restore to pass, got exit {r.returncode}: {r.said[-300:]}"


run(scenario)
