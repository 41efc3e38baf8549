#!/usr/bin/env python3
"""Near the cap, an open scan stops all changes for as long as it stays open.

The table fills 96% of the cap. A scan is opened, and the next write changes 5,000 rows. It fits, but not with the copies of the indexes that the scan needs.
The control opens no scan.
"""
import time
from rig import CONTROL, Host, must, noise, note, run


def test(rig):
    rig.origin(jvm="-Xms256m -Xmx1500m")
    rig.publish("default", ((f"user-{i}", {"p": noise(i, 40) * 3, "n": "0"}) for i in range(400_000)))

    def start(**env):
        host = Host(rig, "h1", "default", env=env)
        must("the host", lambda: host.ask("status").startswith("true"), 90)
        time.sleep(2)
        return host

    host = start()
    used = int(host.ask("memory"))
    host.p.kill()
    host.p.wait()
    host = start(CAP=str(used * 100 // 96))
    note(used, "bytes")
    if not CONTROL:
        host.ask("open")
    rig.write("default", *({"op": "increment", "key": f"user-{i}", "name": "n", "by": 1} for i in range(5000)))
    at = rig.put("default", "next", n="1")
    got = host.ask(f"await {at} 40")
    if got != "ok":
        host.ask("close")
        if (after := host.ask(f"await {at} 20")) != "ok":
            raise RuntimeError(f"the write does not fit at all: {after}")
    return (
        got == "ok",
        f"expected changes not to wait for a scan, got {'that' if got == 'ok' else 'none applied for 40 s, and all once the scan was closed'}",
    )


run(test)
