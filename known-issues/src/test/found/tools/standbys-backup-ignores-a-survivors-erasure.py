"""Backups are taken from the standby, to spare the primary. A user is erased after the last one, and the host applies that. The origins lose their disks.
The standby's list says how far it had copied the host's log, so `restore` can tell that it lacks that erasure, and must refuse (erasure.md).
The control takes the backup from the primary."""
from rig import CONTROL, DIR, FILL, Cluster, must, run


def scenario():
    p, s = Cluster("p", 1), Cluster("s", 1, "--await-restore")
    p.wait().publish(FILL)
    host = p.node("host", "subscriber").wait()
    p.write({"op": "erase", "key": "u2"})
    s.wait().cli("follow", "--from", p.urls, "--until-end", quiet=True)
    (p if CONTROL else s).cli("backup", "--to", DIR / "backup", quiet=True)
    s.o.kill()
    p.write({"op": "erase", "key": "u1"})
    must("the host's erasure", lambda: host.read("u1").get("rows") == [None])
    p.o.wipe().start("--await-restore").wait()
    must("the host's report", lambda: p.o.get("/v1/adopt").get("erasures"))
    r = p.cli("restore", "--from", DIR / "backup", "--erasures", DIR / "backup", ok=False)
    row = None if r.returncode else p.o.row("u1")
    return row is None, f"expected a refusal, or no row for the erased user, got exit {r.returncode} and the row {row}"


run(scenario)
