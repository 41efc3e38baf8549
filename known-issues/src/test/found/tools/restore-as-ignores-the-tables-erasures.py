"""A backup of `users` was restored `--as people`, and a key was then erased from `people`. The origins lose their disks, and the same backup is restored
under the same name again, with the newest list of all tables. That list shows the erasure, so the row must stay out or `restore` refuse.
The control gives both tables the erasure."""
from rig import CONTROL, DIR, FILL, Cluster, run


def scenario():
    c = Cluster("o", 1).wait()
    c.create("users")
    c.publish(FILL, name="users")
    c.write({"op": "erase", "key": "u2"}, table="users")
    c.cli("backup", "--all-tables", "--to", DIR / "backup", quiet=True)
    again = ["restore", "--from", DIR / "backup", "--table", "users", "--as", "people", "--erasures"]
    c.cli(*again, DIR / "backup", quiet=True)
    for table in ["people", "users"][: 1 + CONTROL]:
        c.write({"op": "erase", "key": "u1"}, table=table)
    c.cli("backup", "--all-tables", "--only-erasures", "--to", DIR / "list")
    c.o.wipe().start("--await-restore").wait()
    r = c.cli(*again, DIR / "list", ok=False)
    row = None if r.returncode else c.o.row("u1", "people")
    return row is None, f"expected a refusal, or no row for the erased user, got exit {r.returncode} and the row {row}"


run(scenario)
