"""A producer writes increments into a named pipe (mkfifo), which `write --follow` reads with no --timeout. The table's writes are
frozen for five seconds. Such a follower waits and loses nothing, so every line that the pipe took must be saved after the
freeze, even if a supervisor has to start the follower again. The control has no freeze."""

import os
import time

from jobs import start
from rig import CONTROL, DIR, inc, lines, note, run, spawn, until


def scenario():
    c, host = start()
    os.mkfifo(fifo := DIR / "events")
    pipe = os.open(fifo, os.O_RDWR)
    follow = lambda: spawn("follower", "write", "--follow", fifo, "--origin", c.urls)
    send = lambda: os.write(pipe, lines([inc("clicks")] * 10).encode())
    count = lambda: int((host.row("clicks") or {}).get("n", 0))
    follower = follow()
    send()
    if not until(lambda: count() == 10 or follower.poll() is not None, 60) or count() != 10:
        raise RuntimeError("the follower saved nothing: " + follower.said())
    CONTROL or c.cli("table", "freeze", "default", "--writes", "--reason", "a test", quiet=True)
    send()
    time.sleep(5)
    CONTROL or c.cli("table", "unfreeze", "default", quiet=True)
    status = follower.poll()
    if status is not None:
        note(follower.said())
        follow()
    send()
    until(lambda: count() == 30, 20)
    return count() == 30, f"expected 30 lines saved, got {count()}, and the follower's exit status was {status}"


run(scenario)
