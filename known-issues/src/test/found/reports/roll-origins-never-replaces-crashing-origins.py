#!/usr/bin/env python3
"""The table outgrows the origins' memory limit, and all three crash again and again. The operator raises the limit, applies it and runs `roll-origins`, which is the only way that the manual gives.
No origin is serving, so there is nothing to protect: it must replace them, or stop and say what to do. --control has one crashing origin."""

import time

from rig import CONTROL, DIR, must, note, run
from kube import Kube

APP = "tidemark-origin"


def scenario():
    k = Kube()
    k.ctl("apply", "-k", k.files)
    k.run_pods(APP, 3)
    before = k.ids(APP)
    crashing = {k.pods(APP)[APP + "-1"]["metadata"]["uid"]} if CONTROL else before
    k.healthy = lambda pod: pod["metadata"]["uid"] not in crashing
    must("the crashes", lambda: sum(map(k.ready, k.pods(APP).values())) == 3 - len(crashing), 30, 1)
    time.sleep(3)
    k.edit("origin.yaml", "memory: 32Gi", "memory: 48Gi")
    k.ctl("apply", "-k", k.files)
    code, old = k.roll(90), len(before & k.ids(APP))
    note((DIR / "roll-origins.log").read_text().strip().splitlines()[-1:])
    return (
        old == 0 or code not in (None, 0),
        f"expected new pods or a failure within 90 s, got {old} old pods, and roll-origins {'still running' if code is None else f'ended with {code}'}",
    )


run(scenario)
