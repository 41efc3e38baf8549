#!/usr/bin/env python3
"""A lone origin ran with its clock two hours ahead. The cluster is made again with a right clock, and the fleet adopts it.

A running subscriber keeps the old log's time, so it hides every tag with a ttl under two hours. The control's first origin has a right clock.
"""
import shutil
import time
from rig import CONTROL, call, must, note, run
import glob


def test(rig):
    plain = dict(rig.env)
    if not CONTROL:
        rig.env |= {
            "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
            "FAKETIME": "+2h",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        }
    rig.origin()
    rig.env = plain
    rig.publish("default", [("log", {"n": "old"})])
    sub = rig.sidecar("s1")
    must("the sidecar", sub.at)
    rig.put("default", "any", n="1")
    must("the write", sub.at)
    rig.o.kill()
    shutil.rmtree(rig.o.dir)
    rig.o.start()
    must("the new origin", rig.o.ready)
    rig.seq.clear()
    rig.head.clear()
    rig.publish("default", [("log", {"n": "new"})])
    must("adopt", lambda: (out := rig.cli("adopt", check=False))[0] == 0 or note(out), 90, 2)
    must("the adoption", lambda: sub.read("default", "log")[1].get("rows") == [{"n": "new"}], 120)
    rig.write("default", {"op": "increment", "key": "user-17", "name": "cap", "by": 1, "ttl": "1h"})
    must("the write", sub.at)
    time.sleep(8)
    ask = lambda node: call(node.http, "/v1/read", {"keys": ["user-17"], "expires": True})[1]
    want, got = ask(rig.o), ask(sub)
    return (
        got["rows"] == want["rows"],
        f"expected {want['rows']} as at the origin, got {got['rows']}, with views {got['time'] - want['time']} s ahead and a staleness of {got['staleness_ms']} ms",
    )


run(test)
