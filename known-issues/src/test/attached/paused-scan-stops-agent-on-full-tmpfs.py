#!/usr/bin/env python3
"""A table of 40 MB lies on a tmpfs of 64 MiB. A Java reader opens a scan and is paused. Writes then replace each row with
one of the same size. As at the memory cap, the changes must not wait for the scan.
--control: the limit is a --memory-cap of that size, and the tmpfs has room."""
import signal
import time
from rig import CONTROL, must, noise, note, own_mounts, run, until


def test(r):
    r.origin()
    r.publish("default", ((f"u{i}", {"v": noise((1, i), 1000)}) for i in range(36_000)))
    a = r.agent("a1", r.tmpfs("1g"), "--memory-cap", "64MiB") if CONTROL else r.agent("a1", r.tmpfs("64m"))
    must("the agent", a.ready)
    reader, scanner = r.reader("python", a.share), r.reader("java", a.share)
    must("the scan", lambda: "error" not in scanner.get("!scan"))
    scanner.p.send_signal(signal.SIGSTOP)
    for n in range(0, 36_000, 200):
        last = r.write(
            "default", *({"op": "put", "key": f"u{i}", "tags": {"v": noise((2, i), 1000)}} for i in range(n, n + 200))
        )
        time.sleep(0.1)
    current = lambda: reader.get("u1").get("position") == last
    ok = until(current, 60)
    got = a.brief()
    if not ok:
        scanner.close()
        note("current once the paused reader is killed:", bool(until(current, 30)))
    return ok, f"expected position {last} within 60 s, got {got}"


own_mounts()
run(test)
