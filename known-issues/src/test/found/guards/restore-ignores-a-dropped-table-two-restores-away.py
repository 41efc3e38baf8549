"""`users` has been restored twice since an old backup. A user is then erased, the table is dropped, and the old backup is restored.
A backup that lacks an erasure which the table had when it was dropped is refused (erasure.md). In the control it was restored only once."""
from rig import CONTROL, DIR, FILL, Cluster, run


def scenario():
    c = Cluster("o", 1).wait()
    c.create("users")
    c.publish(FILL, name="users")
    for n in range(1 if CONTROL else 2):
        c.cli("backup", "--table", "users", "--to", DIR / f"backup{n}", quiet=True)
        c.cli("table", "drop", "users", "--yes", quiet=True)
        c.cli("restore", "--from", DIR / f"backup{n}", "--no-subscribers", quiet=True)
    c.write({"op": "erase", "key": "u1"}, table="users")
    c.cli("table", "drop", "users", "--yes", quiet=True)
    r = c.cli("restore", "--from", DIR / "backup0", "--no-subscribers", ok=False)
    row = None if r.returncode else c.o.row("u1", "users")
    return row is None, f"expected a refusal, or no row for the erased user, got exit {r.returncode} and the row {row}"


run(scenario)
