"""A placed table's servers are 40 ms from the origin, there and back. A service reads one key at the origin 60 times a second, and a writer increments a key beside it.
No node fails, so the increments must be saved, and the reads answered. With --control the servers are beside the origin."""
import queue

import socket
import time

from placed import await_idle, servers
from rig import CONTROL, Cluster, FILL, Link, background, inc, run

DELAY = 0 if CONTROL else 0.02


class FarLink(Link):
    def pump(s, x, y, asking):
        due = queue.Queue()

        def deliver():
            try:
                while (item := due.get())[1]:
                    time.sleep(max(0, item[0] - time.monotonic()))
                    y.sendall(item[1])
                y.shutdown(socket.SHUT_WR)
            except OSError:
                pass

        background(deliver)
        try:
            while data := x.recv(1 << 16):
                due.put((time.monotonic() + DELAY, data))
        except OSError:
            pass
        due.put((0, b""))


def scenario():
    c = Cluster("o", 1, start=False)
    far = FarLink(c.o.port)
    c.o.start("--advertise", f"127.0.0.1:{far.port}").wait()
    servers(c, 3)
    await_idle(c, 3)
    c.create("users", "--placed")
    c.publish(FILL, name="users")
    c.write(inc("u1"), table="users")
    reads, writes, end = [], [], time.monotonic() + 40

    def read():
        reads.append(c.o.call("/v1/read", {"keys": ["u1"]}, table="users", t=20)[0])

    def reader():
        at = time.monotonic()
        while (at := at + 1 / 60) < end:
            time.sleep(max(0, at - time.monotonic()))
            background(read)

    background(reader)
    while time.monotonic() < end:
        began = time.monotonic()
        c.write(inc("u1"), table="users")
        writes.append(time.monotonic() - began)
        time.sleep(0.1)
    time.sleep(5)
    failed = sum(code != 200 for code in reads)
    got = f"{len(writes)} increments, the slowest in {max(writes):.1f} s, and {failed} of {len(reads)} reads failed"
    return (
        max(writes) < 5 and failed <= len(reads) / 100,
        f"expected each increment within 5 s and the reads answered, got {got}",
    )


run(scenario)
