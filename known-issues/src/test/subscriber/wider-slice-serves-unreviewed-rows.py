#!/usr/bin/env python3
"""A host that is restarted with a narrow slice, and soon after with a wide one, serves rows of a version that its review never saw.

Version 2 lacks the house account, which the review requires. The host takes its delta while it holds the other half of the table.
The control leaves out that start.
"""
import time
from rig import CONTROL, Host, call, must, noise, note, run


def test(rig):
    rig.origin()
    rows = [(f"user-{i}", {"p": noise(i, 40) * 5}) for i in range(5000)]
    rig.publish("default", rows + [("house-account", {"budget": "5"})])

    def start(table):
        host = Host(rig, "h1", table, "house-account")
        must("the host", lambda: host.ask("status").startswith("true"), 90)
        return host

    def stop(host):
        host.p.terminate()
        host.p.wait(60)

    host = start("default")
    time.sleep(3)
    stop(host)
    rig.publish("default", rows, "--one-wave")
    must("version 2", lambda: call(rig.o.http, "/v1/status")[1].get("version") == 2)
    if not CONTROL:
        host = start("default:0/2")
        if "NotHeld" not in host.ask("get house-account budget"):
            raise RuntimeError("the slice holds the key")
        stop(host)
    host = start("default")
    got = host.ask("get house-account budget")
    note(host.ask("status"))
    return got == "5", f"expected the review to keep the house account, got {got!r}"


run(test)
