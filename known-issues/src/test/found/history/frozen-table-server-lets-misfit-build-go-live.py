#!/usr/bin/env python3
"""A build of a placed table has turned a counter into text, and is held after its canary. One of three table servers freezes, an increment of that counter is saved, and then the rollout is resumed.
The promise: a change saved since the publish that does not fit the build halts it, and the live version keeps the change, with one server frozen too.
Each server is frozen in turn, as only one of them speaks for the counter's part. With --control none is."""
import sys

sys.dont_write_bytecode = True

import signal
import time

from rig import CONTROL, Cluster, must, note, run


def scenario():
    c = Cluster().start()
    servers = [c.node(f"t{i}", "table-server", "--zone", f"z{i}") for i in (1, 2, 3)]
    must("the table", lambda: c.cli("table", "create", "caps", "--placed", ok=False, quiet=True).returncode == 0)
    host = c.node("h1", "subscriber", "--table", "caps")
    c.write("app", {"op": "increment", "key": "other", "name": "n", "by": 1}, table="caps")
    c.build([{"key": f"u{i}", "tags": {"spent": "100"}} for i in range(50)], "caps", first=True)("--wait", quiet=True)
    host.wait()
    versions = lambda: c.o.get("/v1/versions", table="caps")["versions"]
    spent = 100
    for server in servers:
        [s.wait() for s in servers]
        c.build([{"key": "u7", "tags": {"spent": "n/a"}}], "caps")("--changed-only", "--hold", "--wait", quiet=True)
        built = versions()[-1]["version"]
        time.sleep(3)
        ticket = c.o.get("/v1/tickets", method="POST", table="caps")["ticket"]
        CONTROL or server.signal(signal.SIGSTOP)
        c.write("app", {"op": "increment", "key": "u7", "name": "spent", "by": 3}, table="caps")
        spent += 3
        time.sleep(0.5)
        c.o.call(f"/v1/rollout/resume?ticket={ticket}", method="POST", table="caps")
        time.sleep(4)
        server.signal(signal.SIGCONT)
        must(
            "the rollout's end",
            lambda: (v := versions()[-1])["state"] == "live"
            and host.read("u7", table="caps").get("version") == v["version"],
        )
        state, rows = next(v["state"] for v in versions() if v["version"] == built), [
            n.row("u7", table="caps") for n in (c.o, host)
        ]
        note(
            server.name,
            "frozen:" if not CONTROL else "running:",
            f"version {built} is {state}, and the origin and the host have",
            rows,
        )
        if rows != [{"spent": str(spent)}] * 2:
            note(
                "the next increment gets",
                c.send(
                    {
                        "writer": "late",
                        "seq": 1,
                        "changes": [{"op": "increment", "key": "u7", "name": "spent", "by": 1}],
                    },
                    table="caps",
                ),
            )
            c.cli("check", ok=False)
            break
    return (
        rows == [{"spent": str(spent)}] * 2,
        f"expected the build to be halted and spent={spent}, got it {state} and {rows[1]}",
    )


run(scenario)
