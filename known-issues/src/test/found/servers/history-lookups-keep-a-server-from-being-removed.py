"""A job reads `export --at-time` of a placed table slowly. An operator starts a fourth server, and removes one of the first three.
No build is under way, so the parts must move and `table-servers remove` must return. With --place the table is at the origins, and `table place` must return.
With --control the job reads a plain `export` just as slowly."""

import http.client
import socket
import sys
import threading
import time

from placed import await_idle, holdings, servers
from rig import CONTROL, Cluster, background, must, run, spawn, until

PLACE = "--place" in sys.argv


def scenario():
    c = Cluster("o", 1).wait()
    servers(c, 3)
    await_idle(c, 3)
    c.create("users", *["--placed"] * (not PLACE))
    c.publish({f"u{i}": {"a": str(i), "pad": "x" * 2000} for i in range(20_000)}, name="users")
    time.sleep(3)
    link = http.client.HTTPConnection("127.0.0.1", c.o.port + 2, timeout=60)
    link.connect()
    link.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
    link.request("GET", "/v1/export?table=users&" + ("at=0" if CONTROL else f"at_time={int(time.time()) - 1}"))
    answer = link.getresponse()
    if answer.status != 200:
        raise RuntimeError(answer.read())
    hurry = threading.Event()

    def read():
        while answer.readline():
            hurry.wait(0.015)

    reader = background(read)
    if not PLACE:
        servers(c, 1, first=4)[0].wait()
        must("the fourth server", lambda: "ts4" in holdings(c, "users"))
    words = ["table", "place", "users"] if PLACE else ["table-servers", "remove", "ts1"]
    command = spawn("command", *words, "--origin", c.urls)
    done = until(lambda: command.poll() is not None, 100)
    if not reader.is_alive():
        raise RuntimeError("the export ended too early")
    c.cli("table-servers", "list")
    hurry.set()
    reader.join(60)
    began = time.monotonic()
    until(lambda: command.poll() is not None, 60)
    got = (
        f"exit {command.poll()}"
        if done
        else f"no end while the export ran, and exit {command.poll()} {time.monotonic() - began:.0f} s after it"
    )
    return bool(done) and command.poll() == 0, f"expected `{' '.join(words)}` to end within 100 s, got {got}"


run(scenario)
