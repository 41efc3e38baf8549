"""All origins lose their disks and a placed table is restored as the manual says, with its table servers left running. A user is then erased.
An erased row must leave every running node's disk, and a server's with the next snapshot, or else `check` must name what keeps it.
With --control the origins keep their disks."""

import shutil

from placed import await_idle, check, servers
from rig import CONTROL, Cluster, DIR, FILL, files_with, inc, must, noise, note, run, until

KEY, SECRET = "user-" + noise("key", 20), noise("secret", 40)


def scenario():
    c = Cluster("o", 1, "--log-retention", "5s").wait()
    ts = servers(c, 3)
    await_idle(c, 3)
    c.create("users", "--placed")
    c.publish({**FILL, KEY: {"mail": SECRET}}, name="users")
    holders = lambda: {s.name: f for s in ts if (f := files_with(s.dir, KEY) or files_with(s.dir, SECRET))}
    must("every server to have the row", lambda: len(holders()) == 3, step=1)
    if not CONTROL:
        c.cli("backup", "--table", "users", "--to", DIR / "backup")
        c.o.kill()
        shutil.rmtree(c.o.dir)
        c.o.start().wait()
        c.create("users", "--placed", "--await-restore")
        c.cli("restore", "--from", DIR / "backup", "--table", "users")
        must("the restored row", lambda: c.o.read(KEY, table="users").get("rows") == [{"mail": SECRET}])
    at = c.write({"op": "erase", "key": KEY}, table="users")

    def passed():
        c.write(inc("u1"), table="users")
        return c.o.get("/v1/status", "users").get("log_after", 0) >= at

    must("the origins to drop the erasure from their log", passed, 90, 0.5)
    note("the origins have dropped the erasure, and every snapshot before it")
    until(lambda: passed() and not holders(), 120, 2)
    kept = holders()
    code, said = check(c)
    note("check ->", code, said)
    named = code != 0 and all(name in said for name in kept)
    got = f"it in {kept}, and check exits with {code}" if kept else "it on none"
    return (
        not kept or named,
        f"expected the erased row on no running server's disk, or check to name that server, got {got}",
    )


run(scenario)
