#!/usr/bin/env python3
"""Sidecars and agents with room for 1.12 tables, of large rows and small ones, start behind a long log:
first empty, then from their disks after a kill. Each must become ready with the rows of the export."""
import hashlib, random, shutil, signal, time

import rig
from rig import DIR, Cluster, inc, noise, note, put, run, shm, until

LARGE, SMALL, DICE = 150_000, 1_200_000, random.Random(1)
rig.ENV["TIDEMARK_JAVA_OPTS"] = f"-Xms128m -Xmx1200m -Djava.io.tmpdir={DIR}"


def digest(lines):
    return sum(int(hashlib.md5(line).hexdigest(), 16) for line in lines if line.startswith(b'{"key"'))


def scenario():
    signal.alarm(900)
    c, wrong = Cluster("o", 1).wait(), []
    large = {f"u{i}": {"a": noise(i, 1000)} for i in range(LARGE)}
    c.publish(large | {f"d{i}": {"n": "1", "u": noise(i, 16)} for i in range(SMALL)}, at=0)

    def write():
        for _ in range(12):
            c.write(*(put(f"u{DICE.randrange(LARGE)}", {"a": noise(DICE.random(), 1000)}) for _ in range(5000)))
            keys = [f"d{DICE.randrange(SMALL)}" for _ in range(40_000)]
            c.write(*map(inc, keys[99:]), *({"op": "delete", "key": key} for key in keys[:99]))

    hosts = [c.node(f"h{i}", "subscriber", *["--share", shm()] * i) for i in range(2)]
    for host in hosts:
        cap = int(1.12 * host.wait().get("/v1/status")["memory_bytes"])
        host.stop()
        for folder in [host.dir, *host.flags[1:]]:
            shutil.rmtree(folder)
        host.flags += ["--memory-cap", cap]
    for start in "empty", "from its disk":
        write()
        for host in hosts:
            t0 = time.monotonic()
            host.start()
            if not until(lambda: host.ready() and host.status().get("position") == c.head(), 60, 0.5):
                wrong.append((host.name, start, host.brief()))
            note(host.name, start, round(time.monotonic() - t0), "s", wrong[-1:])
        rows = digest(c.o.call(f"/v1/export?at={c.head()}", t=120)[1].splitlines())
        for host in hosts:
            if digest(host.call("/v1/dump", t=120)[1].splitlines()) != rows:
                wrong.append((host.name, start, "other rows"))
        [host.kill() for host in hosts]
        shutil.rmtree(hosts[1].flags[1])
    return not wrong, f"expected each to start with the export's rows, got {wrong}"


run(scenario)
