"""All origins lose their disks, and the operator follows the manual: start them with --await-restore, create the table with --placed --await-restore, and restore a subscriber's backup.
Those steps must give a placed table with its rows. With --default the table is `default`, and the second step is `table place default`.
With --control the new origins are started without --await-restore."""

import shutil
import sys

from placed import await_idle, holdings, listing, servers
from rig import CONTROL, Cluster, DIR, FILL, inc, must, run, until

DEFAULT = "--default" in sys.argv
NAME = "default" if DEFAULT else "users"
PLACE = ["table", "place", NAME] if DEFAULT else ["table", "create", NAME, "--placed"]


def scenario():
    c = Cluster("o", 1).wait()
    servers(c, 3)
    await_idle(c, 3)
    c.cli(*PLACE)
    host = c.node("s1", "subscriber", "--table", NAME)
    c.publish(FILL, name=NAME)
    c.write(inc("u1"), table=NAME)
    must("the host to have the write", lambda: host.read("u1", table=NAME).get("rows") == [{"a": "1", "n": "1"}])
    c.o.kill()
    shutil.rmtree(c.o.dir)
    c.o.start(*["--await-restore"] * (not CONTROL)).wait()
    must("the servers to find the new origin", lambda: len(listing(c).get("idle", [])) == 3)
    tries = []

    def step_one():
        tries.append(c.cli(*PLACE, *["--await-restore"] * (not DEFAULT), ok=False, quiet=True))
        return tries[-1].returncode == 0

    if not until(step_one, 60, 5):
        return (
            False,
            f"expected `{' '.join(PLACE)}` to work before the restore, got {len(tries)} refusals in 60 s: {tries[-1].said}",
        )
    c.cli("backup", "--table", NAME, "--subscriber", host.url, "--to", DIR / "rescue")
    c.cli("restore", "--table", NAME, "--from", DIR / "rescue")
    row, held = c.o.row("u1", NAME), holdings(c, NAME)
    return (
        row == {"a": "1", "n": "1"} and len(held) == 3,
        f"expected the row back on three servers, got {row} on {len(held)}",
    )


run(scenario)
