"""A user is erased after the last backup, and then the origins and the only host are lost. The restore must be refused, or leave the row out.
In the control the host survives."""
from rig import CONTROL, DIR, FILL, Cluster, must, run


def scenario():
    c = Cluster("o", 1).wait()
    c.publish(FILL)
    host = c.node("host", "subscriber").wait()
    c.cli("backup", "--to", DIR / "backup", quiet=True)
    c.write({"op": "erase", "key": "u1"})
    must("the host's erasure", lambda: host.read("u1").get("rows") == [None])
    if not CONTROL:
        host.wipe()
    c.o.wipe().start("--await-restore").wait()
    r = c.cli("restore", "--from", DIR / "backup", ok=False)
    row = None if r.returncode else c.o.row("u1")
    return row is None, f"expected a refusal, or no row for the erased user, got exit {r.returncode} and the row {row}"


run(scenario)
