"""All origins lose their disks while a table server is down, and the placed table is restored onto the other three. A user is then erased, whose row
the stopped server keeps. `check` must name that server. With --control it returns after the restore."""

import shutil

from placed import await_idle, check, servers, settled
from rig import CONTROL, DIR, FILL, Cluster, files_with, must, noise, run, until

SECRETS = {f"user{i}": noise(i, 40) for i in range(30)}


def scenario():
    c = Cluster("o", 1).wait()
    ts = servers(c, 4)
    await_idle(c, 4)
    c.create("users", "--placed")
    c.publish({**FILL, **{key: {"mail": secret} for key, secret in SECRETS.items()}}, name="users")
    down = ts[3]
    kept = lambda: [key for key, secret in SECRETS.items() if files_with(down.dir, secret)]
    must("the fourth server to have rows", lambda: settled(c) and kept(), step=1)
    c.cli("backup", "--table", "users", "--to", DIR / "backup")
    down.kill()
    c.o.kill()
    shutil.rmtree(c.o.dir)
    c.o.start().wait()
    c.create("users", "--placed", "--await-restore")
    c.cli("restore", "--from", DIR / "backup", "--table", "users")
    c.write(*[{"op": "erase", "key": key} for key in SECRETS], table="users")
    if CONTROL:
        down.start()
    named = until(lambda: down.name in check(c)[1], 45, 3)
    return (
        bool(named) or not kept(),
        f"expected check to name {down.name}, which has {len(kept())} erased rows, got: {check(c)[1]}",
    )


run(scenario)
