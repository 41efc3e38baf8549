"""An operator replaces a placed table's three servers with new machines, as the manual says: one at a time, each time waiting for the new one's /readyz.
The new machines have new names, as they do by default. The table must survive that, and go on answering.
With --control each new machine is given the name of the one that it replaces."""

import shutil
import time

from placed import await_idle, check, servers, settled
from rig import CONTROL, Cluster, DIR, Node, T0, files_with, inc, must, noise, note, run, until

ROWS = {f"u{i}": {"a": noise(i, 40)} for i in range(2000)}


def scenario():
    c = Cluster("o", 1).wait()
    old = servers(c, 3)
    await_idle(c, 3)
    c.create("users", "--placed")
    c.publish(ROWS, name="users")
    c.write(inc("u1"), table="users")
    must(
        "all servers to have the table",
        lambda: settled(c) and all(s.status("users").get("rows") == len(ROWS) for s in old),
    )
    for i, s in enumerate(old):
        s.stop()
        shutil.rmtree(s.dir)
        began = time.monotonic()
        new = Node(c, s.name if CONTROL else f"new{i + 1}", "table-server").start()
        if not until(new.ready, 100):
            note(new.name, "is not ready, so the operator stops here")
            break
        note(
            f"{new.name} has replaced {s.name}, and is ready after {time.monotonic() - began:.0f} s with",
            new.status("users").get("rows", 0),
            "rows",
        )
        if time.monotonic() - T0 > 170:
            break
    wanted = [{**ROWS["u1"], "n": "1"} if key == "u1" else tags for key, tags in ROWS.items()]
    answer = {}

    def whole():
        answer.clear()
        answer.update(c.o.read(*ROWS, table="users"))
        return answer.get("rows") == wanted

    held = until(whole, 110, 2)
    note("check ->", *check(c))
    copies = [f for f in files_with(DIR, ROWS["u7"]["a"]) if not f.startswith("build-")]
    got = (
        "all rows"
        if held
        else f"{answer.get('error')} for 110 s, and {len(copies)} files on any node that hold a published row"
    )
    return held, f"expected all {len(ROWS)} rows at an origin, got {got}"


run(scenario)
