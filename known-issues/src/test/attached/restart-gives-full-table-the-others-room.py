#!/usr/bin/env python3
"""An agent with --memory-cap 100MB holds users and spend (50 MB). users outgrows the cap and stops, and spend goes on.
The agent is restarted with the same flags, up to three times. spend, which does not grow, must go on as before.
--no-share: a subscriber without --share.
--control: no restart."""
import sys
import time
from rig import CONTROL, must, noise, note, run, until


def test(r):
    r.origin()
    r.create("users", "--no-builds")
    r.create("spend", "--no-builds")
    fill = lambda table, n, seed: r.write(
        table, *({"op": "put", "key": f"k{n}-{i}", "tags": {"v": noise((seed, n, i), 1000)}} for i in range(1000))
    )
    a = r.agent(
        "a1", None if "--no-share" in sys.argv else r.share(), "--table", "users,spend", "--memory-cap", "100MB"
    )
    must("the agent", a.ready)
    current = lambda: a.read("spend", "k0-0")[1].get("position") == r.head["spend"]
    sizes = lambda: {t: a.status(t).get("row_bytes") for t in ("users", "spend")}
    for n in range(50):
        fill("spend", n, 0)
    must("spend", current)
    for n in range(80):
        fill("users", n, 0)
    must("users to be full", lambda: a.status("users").get("state") == "behind")
    for n in range(6):
        fill("spend", n, 1)
    must("spend to go on", current)
    note("bytes of rows:", sizes())
    for turn in range(3):
        if not CONTROL:
            a.stop()
            a.start()
            must("the agent's port", lambda: a.status("spend"))
            time.sleep(5)
        for n in range(6):
            fill("spend", n, 2 + turn)
        ok = until(current, 60)
        note("bytes of rows:", sizes())
        if not ok:
            break
    return ok, f"expected spend at position {r.head['spend']} within 60 s, got {a.brief('spend')}"


run(test)
