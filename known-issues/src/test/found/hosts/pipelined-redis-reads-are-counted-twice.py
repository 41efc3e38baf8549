#!/usr/bin/env python3
"""A client pipelines 100 HGETs to a sidecar, half of them for keys with no row. monitoring.md promises that reads_total and read_misses_total count
the lookups and the misses. --control sends them one at a time."""
import re

import time

from drainlib import Redis
from rig import CONTROL, Cluster, FILL, Node, run


def scenario():
    c = Cluster().wait()
    c.publish(FILL)
    h = Node(c, "h", "subscriber")
    h.start("--resp", f"127.0.0.1:{h.port + 1}").wait()
    redis, keys = Redis(h.port + 1), [f"{start}{i}" for i in range(50) for start in ("u", "nobody")]
    if CONTROL:
        for key in keys:
            redis.ask("HGET", key, "a")
    else:
        redis.f.write(
            b"".join(b"*3\r\n$4\r\nHGET\r\n$%d\r\n%s\r\n$1\r\na\r\n" % (len(key), key.encode()) for key in keys)
        )
        redis.f.flush()
        for _ in keys:
            redis.reply()
    time.sleep(1)
    text = h.call("/metrics")[1].decode()
    got = [float(re.search(rf"^tidemark_{name}_total\S* (\S+)", text, re.M)[1]) for name in ("reads", "read_misses")]
    return got == [100, 50], f"expected 100 reads and 50 misses, got {got[0]:.0f} and {got[1]:.0f}"


run(scenario)
