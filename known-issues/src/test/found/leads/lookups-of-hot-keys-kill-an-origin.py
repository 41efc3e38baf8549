#!/usr/bin/env python3
"""Each of several tables has a hot counter. A reader asks for the `history` of each, four times at once, which is what an origin allows for a table.
The origin has a heap of 1 GiB. A lookup may be refused as busy, but the origin must live and go on saving writes.
With --control the reader asks about a quiet key."""
from concurrent.futures import ThreadPoolExecutor

import os
import time

from rig import CONTROL, Cluster, ENV, FILL, background, inc, must, note, put, run, until

TABLES, CHANGES = int(os.environ.get("TABLES", 10)), int(os.environ.get("CHANGES", 200_000))
ENV["TIDEMARK_JAVA_OPTS"] += f" -Xmx{os.environ.get('HEAP', '1g')}"


def scenario():
    c = Cluster("o", 1).wait()
    names = [f"t{i}" for i in range(TABLES)]

    def fill(name):
        c.create(name)
        c.publish(FILL, name=name, at=0)
        must("the past", lambda: c.o.call("/v1/history", {"keys": ["u1"]}, table=name)[0] == 200)
        for _ in range(CHANGES // 10_000):
            c.write(*[inc("campaign")] * 10_000, table=name)

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(fill, names))
    note("the tables are written")
    answers = []

    def look_up(name):
        answers.append(c.o.call("/v1/history", {"keys": ["u1" if CONTROL else "campaign"]}, table=name, t=100)[0])

    lookups = [background(look_up, name) for name in names * 4]
    longest = 0
    while any(t.is_alive() for t in lookups) and c.o.p.poll() is None:
        began = time.monotonic()
        c.o.call(
            "/v1/changes", {"writer": f"p{time.monotonic_ns()}", "seq": 1, "changes": [put("probe", {"a": "1"})]}, t=60
        )
        longest = max(longest, time.monotonic() - began)
        time.sleep(0.3)
    until(lambda: c.o.p.poll() is not None, 8)
    code, said = c.o.p.poll(), c.o.p.said()
    note("answers:", {a: answers.count(a) for a in set(answers)}, f"; the longest write took {longest:.1f} s")
    why = next((line for line in said.splitlines() if "OutOfMemory" in line), "no OutOfMemoryError")
    return (
        code is None and "OutOfMemory" not in said,
        f"expected the origin to live, got {'a running origin' if code is None else f'exit {code}'}, and {why[:150]}",
    )


run(scenario)
