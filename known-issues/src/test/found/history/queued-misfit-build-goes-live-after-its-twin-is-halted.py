#!/usr/bin/env python3
"""While a good build rolls out, two more are queued, and in both a counter has become text. An increment of that counter is saved, and later halts the first of the two.
The promise: a change saved since the publish that does not fit a build halts it, and the live version keeps the change. So the second must not go live either.
With --control the second build also changes another tag of that row."""
import sys

sys.dont_write_bytecode = True

import time

from rig import CONTROL, Cluster, must, note, run


def scenario():
    c = Cluster().start()
    host = c.node("h1", "subscriber")

    def rows(night, **u7):
        return [{"key": f"u{i}", "tags": u7 if i == 7 else {"spent": "100", "night": str(night)}} for i in range(50)]

    c.build(rows(0, spent="100"), first=True)("--wait", quiet=True)
    host.wait()
    c.build(rows(1, spent="100"))("--hold", "--wait", quiet=True)
    c.build(rows(2, spent="n/a"))(quiet=True)
    c.build(rows(3, spent="n/a", **{"other": "1"} if CONTROL else {}))(quiet=True)
    time.sleep(3)
    c.write("app", {"op": "increment", "key": "u7", "name": "spent", "by": 3})
    time.sleep(3)
    c.cli("rollout", "resume", quiet=True)
    versions = lambda: c.o.get("/v1/versions")["versions"]
    must(
        "the rollouts' end",
        lambda: (v := versions()[-1])["state"] == "live" and host.read("u7").get("version") == v["version"],
    )
    for v in versions():
        note(v["version"], v["state"], v["note"][:90])
    c.cli("check", ok=False)
    got = [n.row("u7")["spent"] for n in (c.o, host)]
    return (
        got == ["103"] * 2,
        f"expected both bad builds to be stopped and spent=103, got version 4 {versions()[3]['state']} and spent={got[1]}",
    )


run(scenario)
