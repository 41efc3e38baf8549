#!/usr/bin/env python3
"""A watch never hears of a large write, if that write makes the subscriber drop the version that it keeps for a rollback.

A table of 35 MB under a cap of 100 MB gets a new build. One write then stops every campaign. It fits, but only without the previous version.
The watch goes on saying `synced`, at later positions, with the rows as they were before. The control has no second build.
"""
import http.client
import json
import threading
import time
from rig import CONTROL, must, noise, note, run

ROWS = 15_000


def test(rig):
    rig.origin(jvm="-Xms256m -Xmx1500m")
    build = lambda v: ((f"campaign:{i}", {"state": "on", "ads": noise((v, i), 40) * 50}) for i in range(ROWS))
    rig.publish("default", build(1))
    sub = rig.sidecar("s1", "--memory-cap", "100MB", jvm="-Xmx4g")
    must("the sidecar", sub.at)
    index, synced, resets = {}, [{}], []

    def watch():
        c = http.client.HTTPConnection("127.0.0.1", sub.http, timeout=120)
        c.request("GET", "/v1/watch?prefix=campaign:")
        for e in map(json.loads, c.getresponse()):
            if e["event"] == "reset":
                index.clear()
                resets.append(e["reason"])
            elif e["event"] == "changed":
                index[e["key"]] = e["after"]["state"]
            elif e["event"] == "synced":
                synced[0] = {**e, "on": sum(v == "on" for v in index.values())}

    threading.Thread(target=watch, daemon=True).start()
    must("the watch", lambda: synced[0])
    if not CONTROL:
        rig.publish("default", build(2), "--one-wave")
        must("version 2 in the watch", lambda: synced[0]["version"] == 2)
    note(sub.brief(), synced[0])
    rig.write(
        "default", *({"op": "set_tags", "key": f"campaign:{i}", "tags": {"state": "stopped"}} for i in range(ROWS))
    )
    must("the write", sub.at)
    at = rig.put("default", "other", n="1")
    must("the watch at the head", lambda: synced[0]["position"] >= at)
    time.sleep(5)
    note(
        "read:",
        sub.read("default", "campaign:7")[1]["rows"][0]["state"],
        "watch:",
        index["campaign:7"],
        synced[0],
        resets,
    )
    note([l for l in sub.log().splitlines() if "kept" in l])
    return (
        synced[0]["on"] == 0,
        f"expected no campaign to be on once the watch is synced at position {at}, got {synced[0]['on']} of {ROWS}, with a staleness of {synced[0]['staleness_ms']} ms",
    )


run(test)
