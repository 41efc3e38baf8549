"""`users` is dropped, and restored as the manual says, from yesterday's backup with today's list. Another user is erased. That backup is then
restored beside it with the newest list, which has both users. That must pass, without either row (erasure.md). In the control the
first erasure comes before the backup."""
from rig import CONTROL, DIR, FILL, Cluster, run


def scenario():
    c = Cluster("o", 1).wait()
    c.create("users")
    c.publish(FILL, name="users")

    def erase(key, into):
        c.write({"op": "erase", "key": key}, table="users")
        c.cli("backup", "--table", "users", "--only-erasures", "--to", DIR / into, quiet=True)

    def restore(erasures, *flags, **more):
        return c.cli(
            "restore", "--from", DIR / "backup", "--erasures", DIR / erasures, "--no-subscribers", *flags, **more
        )

    if CONTROL:
        erase("u1", "first")
    c.cli("backup", "--table", "users", "--to", DIR / "backup", quiet=True)
    if not CONTROL:
        erase("u1", "first")
    c.cli("table", "drop", "users", "--yes", quiet=True)
    restore("first")
    erase("u2", "newest")
    restore("first", "--as", "copy", ok=False)  # Rightly refused: it lacks u2.
    r = restore("newest", "--as", "copy", ok=False)
    if r.returncode:
        restore("newest", "--as", "copy", "--forget-erasures")
    rows = [c.o.row(key, "copy") for key in ("u1", "u2")]
    return (
        r.returncode == 0 and rows == [None, None],
        f"expected exit 0 with the newest list, got {r.returncode}, though that list leaves {rows} of the erased users",
    )


run(scenario)
