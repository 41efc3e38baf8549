#!/usr/bin/env python3
"""The origin goes down just after a rewrite of a large table was published. The relay has the whole live version, and only the start of the new one.
nodes.md promises that a subscriber which starts during the outage loads from the relays, and rollouts.md that an empty one turns to the live version
after about as long as that takes to load. --control holds the rollout, so that the host goes straight for the live version."""

import os
import time

from drainlib import build_of, rewrite
from rig import CONTROL, Cluster, must, note, run, until

ROWS, PATIENCE = 370_000, 120  # Over 256 MiB to download.


def on_disk(node):
    total = 0
    for root, _, names in os.walk(node.dir):
        for name in names:
            try:
                total += os.stat(f"{root}/{name}").st_blocks * 512
            except OSError:
                pass
    return total


def scenario():
    c = Cluster(wave="10m").wait()
    rewrite(c, "one", rows=ROWS)
    relay = c.node("r", "relay").wait()
    c.node("canary", "subscriber", "--table", "default:0/64").wait()
    must("the relay to have the live version", lambda: on_disk(relay) > 280e6, 100, 0.5)
    time.sleep(3)
    one_version = on_disk(relay)
    relay.pause()  # Stands for a link on which the new version takes a while.
    rewrite(c, "two", *["--hold"] * CONTROL, rows=ROWS)
    relay.thaw()
    must("the relay to begin the new version", lambda: on_disk(relay) > 1.1 * one_version, 60, 0.01)
    c.o.kill()
    time.sleep(2)
    share = on_disk(relay) / one_version - 1
    if share > 0.95:
        raise RuntimeError("the relay got all of the new version")
    h = c.node("h", "subscriber", "--relay", relay.url)
    ready = until(h.ready, PATIENCE)
    note(f"the relay has {share:.0%} of the rewrite;", h.brief())
    return (
        bool(ready) and build_of(h) == "one",
        f"expected the new host to serve the live version within {PATIENCE} s, got {build_of(h)}",
    )


run(scenario)
