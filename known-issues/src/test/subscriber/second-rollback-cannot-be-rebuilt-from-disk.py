#!/usr/bin/env python3
"""Version 2 is a delta. It is rolled back (3), and that is undone with `rollback --to 2` (4). The host then restarts while the origin is down.

The note on its disk has lost the delta to 2, so it cannot rebuild 4. The control stops at version 3.
"""
import time
from rig import CONTROL, call, must, noise, note, run, until


def test(rig):
    rig.origin()
    rows = lambda v: ((f"user-{i}", {"v": v if i < 100 else "1", "p": noise(i, 40) * 5}) for i in range(5000))
    rig.publish("default", rows("1"))
    sub = rig.sidecar("s1")
    must("the sidecar", sub.at)
    time.sleep(2)
    rig.publish("default", rows("2"), "--one-wave")
    must("version 2", lambda: sub.at(version=2))
    last, want = 2, None
    for to in [1] if CONTROL else [1, 2]:
        must("a live version", lambda: call(rig.o.http, "/v1/status")[1].get("version") == last)
        rig.cli("rollback", "--to", to, "--one-wave")
        last, want = last + 1, str(to)
        must(f"version {last}", lambda: sub.at(version=last))
        note(sub.brief())
    time.sleep(1)
    sub.stop()
    rig.o.kill()
    sub.start()
    until(sub.ready, 60)
    note(sub.brief())
    print(sub.log()[-2500:])
    code, body = sub.read("default", "user-7")
    got = (body["version"], body["rows"][0]["v"]) if code == 200 else body
    return (
        got == (last, want),
        f"expected version {last} with the rows of build {want}, got {f'version {got[0]} with the rows of build {got[1]}' if code == 200 else got}",
    )


run(test)
