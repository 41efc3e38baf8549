"""`users` was once restored, erased a user and was dropped. A new `users` is created and published, and never erases anyone. Its backup lacks no
erasure of its own, and must be restored. In the control the earlier table had not been restored."""
from rig import CONTROL, DIR, FILL, Cluster, run


def scenario():
    c = Cluster("o", 1).wait()
    c.create("users")
    c.publish(FILL, name="users")
    if not CONTROL:
        c.cli("backup", "--table", "users", "--to", DIR / "old", quiet=True)
        c.cli("table", "drop", "users", "--yes", quiet=True)
        c.cli("restore", "--from", DIR / "old", "--no-subscribers", quiet=True)
    c.write({"op": "erase", "key": "u1"}, table="users")
    c.cli("table", "drop", "users", "--yes", quiet=True)
    c.create("users")
    c.publish({"other": {"a": "1"}}, name="users")
    c.cli("backup", "--table", "users", "--to", DIR / "new", quiet=True)
    c.cli("table", "drop", "users", "--yes", quiet=True)
    r = c.cli("restore", "--from", DIR / "new", "--no-subscribers", ok=False)
    return (
        r.returncode == 0,
        f"expected the new table's backup to be restored, got exit {r.returncode}: {r.said[-300:]}",
    )


run(scenario)
