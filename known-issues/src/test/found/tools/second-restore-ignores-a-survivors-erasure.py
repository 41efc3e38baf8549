"""The origins lose their disks, and a backup is restored with its own list. The host adopts, and a user is then erased. The origins lose their disks
again, and the same command is repeated. The host reports that erasure, which neither backup nor list has, so `restore` must refuse (erasure.md).
The control has no first loss: the host is still on the backup's log."""
from rig import CONTROL, DIR, FILL, Cluster, must, note, run


def scenario():
    c = Cluster("o", 1).wait()
    c.publish(FILL)
    host = c.node("host", "subscriber").wait()
    c.write({"op": "erase", "key": "u2"})
    c.cli("backup", "--to", DIR / "backup", quiet=True)
    restore = ["restore", "--from", DIR / "backup", "--erasures", DIR / "backup"]
    if not CONTROL:
        c.o.wipe().start("--await-restore").wait()
        c.cli(*restore)
        c.cli("adopt")
    c.write({"op": "erase", "key": "u1"})
    must("the host's erasure", lambda: host.read("u1").get("rows") == [None])
    c.o.wipe().start("--await-restore").wait()
    note(must("the host's report", lambda: c.o.get("/v1/adopt").get("erasures")))
    r = c.cli(*restore, ok=False)
    row = None if r.returncode else c.o.row("u1")
    return row is None, f"expected a refusal, or no row for the erased user, got exit {r.returncode} and the row {row}"


run(scenario)
