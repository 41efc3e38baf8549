#!/usr/bin/env python3
"""The link from `publish` stalls with its last request on it, and the command is killed. Eight seconds later `versions` still lists nothing new.
Then the link heals. The request arrives two seconds before the news of the closed sockets, as under TCP's back-off, and the build goes live.
--control: the command is stopped with SIGTERM."""
import threading
import time
from rig import CONTROL, Cluster, FILL, Link, file, must, note, run, spawn, table


def scenario():
    c = Cluster().wait()
    c.publish({**FILL, "build": {"is": "good"}})
    held, healed = threading.Event(), threading.Event()

    def stall(data, asking):
        if asking and b"/commit" in data[:200]:
            held.set()
            healed.wait()
        if not data and held.is_set():
            healed.wait()
            time.sleep(2)
        return data

    publish = spawn(
        "publish",
        "publish",
        file("rows.jsonl", table({**FILL, "build": {"is": "bad"}})),
        "--at",
        0,
        "--origin",
        Link(c.o.port + 2, stall).url,
    )
    must("the last request", held.is_set)
    publish.terminate() if CONTROL else publish.kill()
    publish.wait()
    time.sleep(8)
    before = c.o.row("build")
    note(len(c.o.get("/v1/versions")["versions"]), "version")
    healed.set()
    time.sleep(8)
    return c.o.row("build") == before, f"expected {before} to stay after the command had died, got {c.o.row('build')}"


run(scenario)
