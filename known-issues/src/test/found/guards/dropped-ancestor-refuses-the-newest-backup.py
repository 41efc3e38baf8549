"""`users` is backed up, dropped and restored from that very backup, four times over. One user is erased after the first restore, and every later backup
has that erasure. So each restore must pass (erasure.md). In the control the user is erased before the first backup."""
from rig import CONTROL, DIR, FILL, Cluster, run


def scenario():
    c = Cluster("o", 1).wait()
    c.create("users")
    c.publish(FILL, name="users")
    for n in range(4):
        if n == (0 if CONTROL else 1):
            c.write({"op": "erase", "key": "u1"}, table="users")
        c.cli("backup", "--table", "users", "--to", backup := DIR / f"backup{n}", quiet=True)
        c.cli("table", "drop", "users", "--yes", quiet=True)
        r = c.cli("restore", "--from", backup, "--erasures", backup, "--no-subscribers", ok=False)
        if r.returncode:
            return False, f"expected restore {n + 1}, of the newest backup, to pass, got: {r.said[-320:]}"
    return c.o.row("u1", "users") is None, "expected four restores without the erased user, and got them"


run(scenario)
