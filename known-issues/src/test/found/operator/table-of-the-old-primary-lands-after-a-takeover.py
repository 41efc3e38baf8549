"""`follow` is uploading the primary's new table when the standby takes over and saves a write of its own.
"A standby's table that has taken over, and has data of its own, takes no more copies" (guarantees.md).
The control lets the takeover come before the primary's publish."""
import re

import threading
import time

from rig import CONTROL, Cluster, FILL, Link, must, put, run, spawn, until


def scenario():
    p, s = Cluster("p", 1), Cluster("s", 1, "--await-restore")
    p.wait().publish(FILL)
    armed, held, go = threading.Event(), threading.Event(), threading.Event()

    def slow(data, asking):
        """Holds the upload until the takeover. The follower's other requests are slower still, so it does not yet learn of that."""
        if asking and armed.is_set() and data.startswith(b"POST /v1/publish/"):
            held.set()
            go.wait()
        elif asking and held.is_set() and re.match(b"(GET|POST) /v1/(?!publish|tickets)", data):
            time.sleep(25)
        return data

    link = Link(s.o.port + 2, slow)
    spawn("follow", "follow", "--origin", link.url, "--from", p.urls, "--reload")
    must("the first table", lambda: s.o.read("u1").get("rows"))
    time.sleep(2)

    def take_over():
        s.cli("sources", "retire", "tidemark.followed")
        s.write(put("own", {"a": "1"}))

    if CONTROL:
        take_over()
    armed.set()
    p.publish({k: {**v, "from": "old primary"} for k, v in FILL.items()}, "--force=size")
    if not CONTROL:
        must("the upload", held.is_set)
        take_over()
    before = s.versions()
    go.set()
    until(lambda: "from" in s.o.row("u1"), 20)
    row = s.o.row("u1")
    return "from" not in row, f"expected the table to stay at {before}, got {s.versions()} and the row {row}"


run(scenario)
