#!/usr/bin/env python3
"""The only subscriber dies, so the next build's rollout waits for a canary. It is neither held nor paused. A key that is erased
afterwards stays in the origin's and the relay's logs for as long as that lasts. The retention is 8 s, which shortens every step of an erasure.
With libfaketime, the origin is then also restarted 26 hours later. --control pauses the rollout."""
import time
from rig import CONTROL, erase, files_with, inc, must, note, put, run, until
import glob


def test(c):
    flags = ["--log-retention", "8s"]
    c.start(*flags)
    rows = {f"u-{i}": {"a": "x" * 50} for i in range(2000)}
    c.publish(rows, "--at", 0)
    relay = c.node("r1", "relay")
    host = c.node("s1", "subscriber")
    host.live()
    must("the roster", lambda: c.cli("check", ok=False, quiet=True).returncode == 0)
    time.sleep(3)
    host.kill()
    c.publish({**rows, "u-1": {"a": "2"}}, "--at", 0)
    if CONTROL:
        c.cli("rollout", "pause")
    c.write(put("user-4711", email="SECRETVALUE"))
    left = lambda: {n.name: list(f) for n in c.origins + [relay] if (f := files_with(n.dir, "SECRETVALUE"))}
    must("the row to reach the disks", lambda: len(left()) == len(c.origins) + 1)
    erased = c.write(erase("user-4711"))

    def gone():
        c.write(inc("other"))
        return not left()

    lib = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not until(gone, 90, 5) and lib:
        for o in c.origins:
            o.p.terminate()
        for o in c.origins:
            o.p.wait()
        c.start(
            *flags,
            env={
                "LD_PRELOAD": lib[0],
                "FAKETIME": "+26h",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            },
        )
        note("26 hours later")
        until(gone, 45, 5)
    c.cli("rollout", "status")
    c.cli("check", ok=False)
    found = left()
    return (
        not found,
        f"expected the row that was erased at position {erased} on no disk, got log_after {c.o.get('/v1/fleet').get('log_after')} and the row in {found or 'no file'}",
    )


run(test)
