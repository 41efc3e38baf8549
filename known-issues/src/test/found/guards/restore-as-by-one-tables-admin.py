"""An admin of the table `copy` alone restores a backup of `users` under that name, and so cannot see that `users` has erased a user since.
It must be refused, or leave the row out. The control gives a newer list, and must be restored."""
from rig import CONTROL, DIR, FILL, Cluster, credentials, run


def scenario():
    credentials("origin", "admin", "team=admin:copy")
    c = Cluster("o", 1).wait()
    c.create("users")
    c.create("copy", "--await-restore")
    c.publish(FILL, name="users")
    c.cli("backup", "--table", "users", "--to", DIR / "backup", quiet=True)
    c.write({"op": "erase", "key": "u1"}, table="users")
    c.cli("backup", "--table", "users", "--only-erasures", "--to", DIR / "list", quiet=True)
    erasures = ["--erasures", DIR / "list"] * CONTROL
    r = c.cli("restore", "--from", DIR / "backup", "--as", "copy", *erasures, ok=CONTROL, who="team")
    if r.returncode:
        return "--erasures" in r.said, f"expected to be asked for a list, got {r.said!r}"
    row = c.o.row("u1", "copy")
    return row is None, f"expected no row for the erased user, got {row}"


run(scenario)
