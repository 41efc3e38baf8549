#!/usr/bin/env python3
"""Two hosts are stuck at their cap, and an erasure that they lack falls due, as the origins' clocks are a day on. Both drop their rows.
draining.md promises that each drained host has a permit and gives notice, and nodes.md that a stuck one keeps serving. Needs libfaketime.
--control erases nothing."""

import time

from drainlib import build_of
from rig import CONTROL, Cluster, FILL, background, clock, file, inc, must, note, put, run, until

NOTICE = 6


def scenario():
    c, offset = Cluster("o", 3, "--log-retention", "8s", start=False), file("offset", "+0")
    for o in c.origins:
        o.env = {**clock(""), "FAKETIME_TIMESTAMP_FILE": str(offset), "FAKETIME_CACHE_DURATION": "1"}
        del o.env["FAKETIME"]
        o.start()
    c.wait()
    c.publish({**FILL, "build": {"id": "one"}, "user-4711": {"email": "a@example.com"}})
    hosts = [c.node(f"h{i}", "subscriber", "--memory-cap", "40MB", "--drain-notice", f"{NOTICE}s") for i in range(2)]
    for h in hosts:
        h.wait()
    for i in range(60):
        c.write(*(put(f"big{i}-{j}", {"a": "x" * 10_000}) for j in range(100)))
    must("the hosts to be stuck", lambda: all("cap" in (h.status().get("reason") or "") for h in hosts))
    last = c.write(inc("other") if CONTROL else {"op": "erase", "key": "user-4711"})
    must(
        "the origin to drop that log",
        lambda: c.write(inc("other")) and c.o.get("/v1/fleet")["log_after"] >= last,
        150,
        2,
    )
    notices = {}

    def look(h):
        last_ready = time.monotonic()
        while h.name not in notices:
            start = time.monotonic()
            last_ready = start if h.ready() else last_ready
            if build_of(h) in ("error not_ready", "error diverged"):
                notices[h.name] = round(time.monotonic() - last_ready, 2)
            time.sleep(0.02)

    for h in hosts:
        background(look, h)
    offset.write_text("+26h")
    until(lambda: c.write(inc("other")) and len(notices) == 2, 45, 1)
    note(*[h.brief() for h in hosts])
    return (
        all(n >= NOTICE - 0.1 for n in notices.values()),
        f"expected {NOTICE} s of notice before any refusal, got {notices or 'no refusal'}",
    )


run(scenario)
