#!/usr/bin/env python3
"""A sidecar has room for two and a half versions. One caller reads /v1/watch slowly (or /v1/dump, with --dump), and two rewrites follow each other.
watching.md promises that a slow watcher never delays reads, and gets a Reset when its old rows are needed. draining.md promises that a host
with room for two versions switches as usual. --control has no slow caller."""

import socket
import sys
import time

from drainlib import build_of, one_table, rewrite
from rig import CONTROL, Cluster, background, must, note, run

ROWS = 100_000


def read_slowly(h):
    s = socket.socket()
    s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
    s.connect(("127.0.0.1", h.port + 2))
    s.sendall(b"GET /v1/%s HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n" % (b"dump" if "--dump" in sys.argv else b"watch"))
    try:
        while s.recv(40_000):
            time.sleep(0.1)
    except OSError:
        pass


def scenario():
    c = Cluster().wait()
    rewrite(c, "one", rows=ROWS)
    h = c.node("h", "subscriber", "--memory-cap", int(2.6 * one_table(c)), "--drain-notice", "2s").wait()
    looks = []

    def look():
        while True:
            looks.append((h.ready(), build_of(h)))
            time.sleep(0.02)

    background(look)
    if not CONTROL:
        background(read_slowly, h)
    for label in ("two", "three"):
        rewrite(c, label, rows=ROWS)
        must("build " + label, lambda: looks[-1] == (True, label), 100)
    unready, refused = sum(not ready for ready, _ in looks), sum(build == "error not_ready" for _, build in looks)
    note(*[line for line in h.p.said().splitlines() if "not fit" in line or "dropping" in line])
    return (
        not unready and not refused,
        f"expected the host to stay ready and answer every read, got {unready} unready looks and {refused} refused reads of {len(looks)}",
    )


run(scenario)
