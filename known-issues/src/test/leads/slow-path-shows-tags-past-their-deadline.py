#!/usr/bin/env python3
"""The path from the origin to a host has 2 s of delay when the host starts. All clocks are right. The host shows tags over a second after their deadlines.
--control: no delay."""
import socket
import time
from rig import CONTROL, Cluster, FILL, Link, background, must, put, run
import queue


class Slow(Link):
    delay = 0

    def pump(s, x, y, asking):
        line = queue.Queue()

        def deliver():
            try:
                while (item := line.get())[1]:
                    time.sleep(max(0, item[0] - time.monotonic()))
                    y.sendall(item[1])
                y.shutdown(socket.SHUT_WR)
            except OSError:
                pass

        background(deliver)
        try:
            while data := x.recv(1 << 16):
                line.put((time.monotonic() + s.delay * (not asking), data))
        except OSError:
            pass
        line.put((0, b""))


def scenario():
    c = Cluster(start=False)
    link = Slow(c.o.port)
    c.o.start("--advertise", f"127.0.0.1:{link.port}").wait()
    c.publish(FILL)
    link.delay = 0 if CONTROL else 2
    host = c.node("host", "subscriber").wait()
    ends = range(int(time.time()), int(time.time()) + 300)
    c.write(put("k", {str(t): "1" for t in ends}, expires={str(t): t for t in ends}))
    must("the row", lambda: host.row("k"))
    worst, start = (0, 0), time.time()
    while (asked := time.time()) < start + 30:
        got = host.read("k")
        if got.get("rows"):
            worst = max(worst, (asked - min(map(int, got["rows"][0])), got["staleness_ms"] or 0))
        time.sleep(0.05)
    return (
        worst[0] <= 1,
        f"expected no tag over a second after its deadline, got one {worst[0]:.1f} s after, at a staleness of {worst[1]} ms on a host that is {host.status()['state']}",
    )


run(scenario)
