"""Yesterday's backup of `users` is restored `--as copy` into the same, healthy cluster. A user has been erased since, as the origins and a running host know.
A backup that lacks an erasure which a running subscriber has applied is refused (erasure.md), or else the row must stay out. The control gives a newer list."""
from rig import CONTROL, DIR, FILL, Cluster, must, run


def scenario():
    c = Cluster("o", 1).wait()
    c.create("users")
    c.publish(FILL, name="users")
    host = c.node("host", "subscriber", "--table", "users").wait()
    c.cli("backup", "--table", "users", "--to", DIR / "backup", quiet=True)
    c.write({"op": "erase", "key": "u1"}, table="users")
    must("the host's erasure", lambda: host.read("u1", table="users").get("rows") == [None])
    c.cli("backup", "--table", "users", "--only-erasures", "--to", DIR / "list", quiet=True)
    r = c.cli("restore", "--from", DIR / "backup", "--as", "copy", *["--erasures", DIR / "list"] * CONTROL, ok=CONTROL)
    row = None if r.returncode else c.o.row("u1", "copy")
    return row is None, f"expected a refusal, or no row for the erased user, got exit {r.returncode} and the row {row}"


run(scenario)
