#!/usr/bin/env python3
"""An agent has ample memory, and no writes come. Its table is published twice more. Attached views must last about 10 s.
--control: it is published once more."""
import subprocess
import sys
import time
from rig import CONTROL, must, noise, run

HOLDER = """
import sys, time, tidemark
table = tidemark.attach(sys.argv[1])
while True:
    with table.view() as view:
        opened = time.monotonic()
        try:
            while True: view.get("u1"); time.sleep(.02)
        except tidemark.ViewExpiredError: print(round(time.monotonic() - opened, 1), flush=True)
"""


def test(r):
    rows = lambda build: ((f"u{i}", {"v": noise((build, i), 1000)}) for i in range(10_000))
    r.origin()
    r.publish("default", rows(1))
    a = r.agent("a1", r.share())
    must("the agent", a.ready)
    r.reader("python", a.share)
    holder = r.spawn([sys.executable, "-c", HOLDER, a.share], stdout=subprocess.PIPE, text=True)
    for build in (2,) if CONTROL else (2, 3):
        r.publish("default", rows(build), "--wait")
        time.sleep(12)
    holder.kill()
    lives = [float(line) for line in holder.stdout]
    return min(lives) > 8, f"expected views to last about 10 s, got {lives}"


run(test)
