#!/usr/bin/env python3
"""One watcher that reads slowly keeps a sidecar from taking a new version, and is never reset.

The cap has room for two versions and a quarter. The watcher takes 100 events a second. Two builds follow.
The control's watcher reads at full speed.
"""
import http.client
import json
import threading
import time
from rig import CONTROL, must, noise, note, run, until

ROWS = 30_000


def test(rig):
    rig.origin(jvm="-Xms256m -Xmx1500m")
    build = lambda v: ((f"campaign:{i}", {"ads": noise((v, i), 40) * 50}) for i in range(ROWS))
    rig.publish("default", build(1))
    sub = rig.sidecar("s1", "--memory-cap", "160MB")
    must("the sidecar", sub.at)
    note(sub.brief())
    resets = []

    def watch():
        c = http.client.HTTPConnection("127.0.0.1", sub.http, timeout=120)
        c.request("GET", "/v1/watch")
        for e in map(json.loads, c.getresponse()):
            if e["event"] == "reset":
                resets.append(e["reason"])
            if not CONTROL:
                time.sleep(0.01)

    threading.Thread(target=watch, daemon=True).start()
    must("the watch", lambda: resets)
    rig.publish("default", build(2), "--one-wave")
    must("version 2", lambda: sub.at(version=2))
    rig.publish("default", build(3), "--one-wave")
    held = until(lambda: sub.at(version=3), 90)
    note(sub.brief(), resets)
    return (
        held,
        f"expected version 3 within 90 s, got version {sub.status()['version']} with a staleness of {sub.status()['staleness_ms']} ms and {len(resets) - 1} resets",
    )


run(test)
