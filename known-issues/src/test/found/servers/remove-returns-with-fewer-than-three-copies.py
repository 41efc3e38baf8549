"""One of five table servers dies with its disk. Within the minute, an operator removes another, and stops it when the command returns.
`table-servers remove` returns once the server's parts have three copies without it, so each must be on three running servers by then. With --control no server dies."""

import shutil
import time

from placed import await_idle, holdings, servers, settled
from rig import CONTROL, Cluster, FILL, must, run


def scenario():
    c = Cluster("o", 1).wait()
    ts = servers(c, 5)
    await_idle(c, 5)
    c.create("users", "--placed")
    c.publish(FILL, name="users")
    must("five servers to share the table", lambda: settled(c) and sum(map(bool, holdings(c, "users").values())) == 5)
    held = holdings(c, "users")
    leaving = ts[0]
    dying = max(ts[1:], key=lambda s: len(set(held[s.name]) & set(held[leaving.name])))
    if not CONTROL:
        dying.kill()
        shutil.rmtree(dying.dir)
        time.sleep(5)
    r = c.cli("table-servers", "remove", leaving.name, ok=False, t=200)
    running = [s.status("users").get("groups", []) for s in ts[1:] if s.p.poll() is None]
    short = [group for group in held[leaving.name] if sum(group in own for own in running) < 3]
    return (
        bool(r.returncode) or not short,
        f"expected three copies of each of its {len(held[leaving.name])} groups when it returned, got {len(short)} groups with fewer",
    )


run(scenario)
