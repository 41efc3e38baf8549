#!/usr/bin/env python3
"""A job reads `export --at-time` of a placed table at its own pace, while writers go on and the table gets a fresh snapshot. An operator restarts the table servers
one at a time, three times over, and waits for /readyz, as the manual says. The time stays within the past that is kept, so the export must give all its rows, or at least fail and not hang.
With --control the job reads a plain `export` at the same pace. It is a race, and breaks in about half of the runs."""

import http.client
import os
import socket
import threading
import time

from more import fresh_snapshots, second
from placed import await_idle, check, servers
from rig import CONTROL, Cluster, FILL, background, file, js, must, noise, note, put, run, spawn, table, until

ROWS = 40_000


def overwrite(c):
    """Gives every row a new value."""
    for first in range(0, ROWS, 500):
        c.write(*(put(f"u{i}", {"pad": os.urandom(1000).hex()}) for i in range(first, first + 500)), table="users")


def scenario():
    c = Cluster("o", 1).wait()
    holders = servers(c, 3)
    await_idle(c, 3)
    c.create("users", "--placed")
    c.publish({f"u{i}": {"pad": noise(i, 2000)} for i in range(ROWS)}, name="users")
    overwrite(c)
    must("a first fresh snapshot", lambda: fresh_snapshots(c, 1), 100)
    time.sleep(2)
    then = second() - 1
    link = http.client.HTTPConnection("127.0.0.1", c.o.port + 2, timeout=400)
    link.connect()
    link.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
    link.request("GET", "/v1/export?table=users&" + (f"at={c.head('users')}" if CONTROL else f"at_time={then}"))
    answer = link.getresponse()
    if answer.status != 200:
        raise RuntimeError(answer.read())
    hurry, rows, ended = threading.Event(), [0], []

    def read():
        try:
            while line := answer.readline():
                rows[0] += js(line).get("key", "").startswith("u")
                hurry.wait(0.02)
            ended.append("its end")
        except (OSError, http.client.HTTPException) as e:
            ended.append(repr(e))

    reader = background(read)
    before = fresh_snapshots(c, 1)
    overwrite(c)
    must("another fresh snapshot", lambda: fresh_snapshots(c, 1) > before, 100)
    time.sleep(25)
    for server in holders * 3:  # Whether one keeps the chunks depends on how soon the origin finds it again.
        server.stop()
        server.start().wait()
    time.sleep(5)
    note("the job has read", rows[0], "rows, and now reads as fast as it can")
    hurry.set()
    reader.join(15)
    halfway = rows[0]
    others = {}

    def ask(what, *call, **more):
        others[what] = "no answer"
        others[what] = c.o.call(*call, t=40, **more)[0] or "no answer"

    background(
        lambda: ask("a lookup of that time", f"/v1/history/read?at_time={then}", {"keys": ["u1"]}, table="users")
    )
    build = spawn("build", "publish", file("other.jsonl", table(FILL)), "--at", 0, "--origin", c.urls)
    reader.join(30)
    until(lambda: build.poll() is not None, 10)
    note(others, "; a small build of another table:", build.poll(), "; check:", check(c))
    got = ended[0] if ended else f"no end, and {rows[0] - halfway} more in the last 30 s"
    return (
        bool(ended) and (rows[0] == ROWS or ended != ["its end"]),
        f"expected {ROWS} rows, got {rows[0]} and then {got}",
    )


run(scenario)
