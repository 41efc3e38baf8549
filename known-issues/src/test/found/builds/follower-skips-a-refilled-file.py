"""While `write --follow` is down, its file is copied to an archive elsewhere and truncated, and the producer
appends five more clicks, which are spelled like the first five. Each line is saved once, or the follower stops and asks.
In the control the copy goes beside the file, under a rotated name."""

import os
import time

from jobs import start
from rig import CONTROL, file, inc, lines, must, run, spawn, until


def scenario():
    c, host = start()
    clicks = lines([inc("clicks")] * 5)
    feed = file("live/feed.jsonl", clicks)
    follow = lambda: spawn("follower", "write", "--follow", feed, "--origin", c.urls)
    count = lambda: int((host.row("clicks") or {}).get("n", 0))
    follower = follow()
    must("the first lines", lambda: count() == 5)
    follower.terminate()
    follower.wait()
    time.sleep(2)
    file("live/feed.jsonl.1" if CONTROL else "archive/feed-monday.jsonl", feed.read_text())
    os.truncate(feed, 0)
    time.sleep(1)
    with open(feed, "a") as out:
        out.write(clicks)
    follower = follow()
    until(lambda: count() == 10 or follower.poll() is not None, 25)
    asked = follower.poll() is not None
    return (
        asked or count() == 10,
        f"expected 10 clicks or a question, got {count()} and {'a' if asked else 'no'} question",
    )


run(scenario)
