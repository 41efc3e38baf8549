#!/usr/bin/env python3
"""One of the six table servers of deploy/kubernetes/table-server.yaml is down, and the operator applies a new image.
The manual says to replace servers one at a time and wait for /readyz, and the file's budget allows one away, so no other may go. --control has none down."""

import time

from rig import CONTROL, must, run
from kube import Kube

APP = "tidemark-table-server"


def scenario():
    k = Kube()
    k.edit("kustomization.yaml", "relay.yaml", "relay.yaml, table-server.yaml")
    k.ctl("apply", "-k", k.files)
    k.run_pods(APP, 6)
    k.healthy = lambda pod: CONTROL or pod["metadata"]["name"] != APP + "-0"
    must("the outage", lambda: sum(map(k.ready, k.pods(APP).values())) == 5 + CONTROL, 30, 1)
    time.sleep(3)
    before = k.ids(APP)
    k.edit("kustomization.yaml", "registry.example.com/tidemark", "registry.example.com/mended")
    k.ctl("apply", "-k", k.files)
    time.sleep(25)
    return (
        k.least_ready[APP] >= 5,
        f"expected at least 5 of 6 servers ready throughout, got {k.least_ready[APP]}, as {len(before - k.ids(APP))} were replaced",
    )


run(scenario)
