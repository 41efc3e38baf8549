"""A slow link delays the last request of `publish`, and the command is killed. `versions` shows nothing new,
and a second later the request arrives. An interrupted publish changes nothing. In the control the request never arrives."""

import json
import threading
import time

from jobs import cut, start
from rig import CONTROL, FILL, Link, file, run, spawn, table, until


def scenario():
    c, host = start()
    stamp, rows = cut(c, "input")
    held, released = threading.Event(), threading.Event()

    def delay(data, asking):
        if asking and b"/commit" in data.split(b"\r\n")[0]:
            held.set()
        if held.is_set():
            released.wait()
            return b"" if CONTROL else data
        return data

    link = Link(c.o.port + 2, delay)
    build = file("night/rows.jsonl", table({**FILL, "u1": {"a": "new"}})).parent
    file("night/_stamp.json", json.dumps(stamp))
    command = spawn("publish", "publish", build, "--origin", link.url)
    if not held.wait(90):
        raise RuntimeError("the command never confirmed: " + command.said())
    command.kill()
    command.wait()
    before = c.versions()
    time.sleep(0.7)
    if c.versions() != before or len(before) != 1:
        return True, f"expected no change after the kill, got a version that was committed before it: {before}"
    released.set()
    until(lambda: host.row("u1") != FILL["u1"], 25)
    row = host.row("u1")
    return (
        c.versions() == before,
        f"expected the versions {before} after the kill, got {c.versions()} and the row {row}",
    )


run(scenario)
