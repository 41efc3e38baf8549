#!/usr/bin/env python3
"""A table outgrows the agent's tmpfs. The operator enlarges it with `mount -o remount,size=`, as the manual says.
The agent must catch up by itself.
--control: the tmpfs has its full size from the start, and another file takes the room until it is deleted."""
import shutil
import subprocess
from rig import CONTROL, must, noise, note, own_mounts, run, until


def test(r):
    r.origin()
    r.publish("default", ((f"u{i}", {"v": noise((1, i), 1000)}) for i in range(10_000)))
    share = r.tmpfs("256m" if CONTROL else "32m")
    ballast = share.parent / "ballast"
    if CONTROL:
        ballast.write_bytes(bytes(224 << 20))
    a = r.agent("a1", share)
    must("the agent", a.ready)
    reader = r.reader("python", share)
    for n in range(30):
        last = r.write(
            "default", *({"op": "put", "key": f"x{n}-{i}", "tags": {"v": noise((n, i), 1000)}} for i in range(1000))
        )
    must("the agent to be full", lambda: a.status().get("state") == "behind")
    note(a.brief())
    ballast.unlink() if CONTROL else subprocess.run(["mount", "-o", "remount,size=256m", share.parent], check=True)
    ok = until(lambda: reader.get("u1").get("position") == last, 90)
    return (
        ok,
        f"expected position {last} within 90 s, with {shutil.disk_usage(share).free >> 20} MiB free on the tmpfs, got {a.brief()}",
    )


own_mounts()
run(test)
