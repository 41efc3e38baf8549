"""All three servers of a placed table are lost with their disks, after its second nightly build, and three new ones are started. A relay has the live snapshot.
They must copy it from that relay and take over, so that increments and reads at an origin go on. With --same-names they have the old names, and must become ready.
With --control the table has had only one build."""

import shutil
import sys

from placed import await_idle, check, servers
from rig import CONTROL, Cluster, files_with, inc, must, noise, note, run, until

SAME = "--same-names" in sys.argv
build = lambda night: {f"u{i}": {"a": noise((night, i), 80)} for i in range(2000)}


def scenario():
    c = Cluster("o", 1).wait()
    old = servers(c, 3)
    await_idle(c, 3)
    c.create("users", "--placed")
    relay, host = c.node("r1", "relay"), c.node("s1", "subscriber", "--table", "users")
    if not CONTROL:
        c.publish(build(1), name="users")
        host.wait()
    c.publish(build(2), name="users")
    host.wait()
    has = lambda night: files_with(relay.dir, build(night)["u7"]["a"])
    must("the relay to keep the live snapshot alone", lambda: has(2) and not has(1), 60, 1)
    for s in old:
        s.kill()
        shutil.rmtree(s.dir)
    new = servers(c, 3, first=1 if SAME else 4)
    write = {"writer": "w", "seq": 1, "changes": [inc("u7")]}
    state = {}

    def recovered():
        state["increment"] = c.o.call("/v1/changes", write, table="users")[0]
        state["read"] = c.o.read("u7", table="users").get("rows") == [{**build(2)["u7"], "n": "1"}]
        state["ready"] = all(s.ready() for s in new)
        return state == {"increment": 200, "read": True, "ready": True}

    held = until(recovered, 170, 2)
    note("rows loaded by the new servers:", [s.status("users").get("rows") for s in new])
    c.cli("table-servers", "list")
    note("check ->", *check(c))
    return held, f"expected ready servers, a saved increment and a read within 170 s, got {state}"


run(scenario)
