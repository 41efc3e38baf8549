#!/usr/bin/env python3
"""A table of segment tags takes 1 MB of a host, and is limited to 2 MB. A writer replaces each row with one long value, a little shorter
as text. The limit is the most memory that the table may take on a host, so writes must be refused before a host needs over 1.5 times that.
--control: the long values go into new rows."""
import time
from rig import CONTROL, Cluster, js, must, noise, note, put, run

LIMIT = 2_000_000


def main():
    c = Cluster().wait()
    c.publish({f"user-{i}": {f"segment:{n}": "" for n in range(100)} for i in range(5000)}, "--expect-rows", 5000, at=0)
    host = c.node("host", "subscriber").wait()
    size = lambda: js(c.cli("status", "--json", ok=False, quiet=True).stdout)["tables"][0]["size_bytes"]
    note("the size:", must("the size", size), "and the host's memory:", host.status()["memory_bytes"])
    c.cli("table", "limit", "default", "--max-size", "2MB")
    for seq in range(50):
        rows = [
            put(f"{'new' if CONTROL else 'user'}-{i}", {"blob": noise(i, 1100)})
            for i in range(100 * seq, 100 * seq + 100)
        ]
        code, _ = c.send({"writer": "etl", "seq": seq + 1, "changes": rows})
        if code != 200:
            break
        time.sleep(0.1)
    time.sleep(10)
    memory = host.status()["memory_bytes"]
    return memory <= 1.5 * LIMIT, (
        f"expected a host to need about {LIMIT:,} bytes at most, got {memory:,}, with {'no' if code == 200 else 'a'} refusal"
        f" and a size of {size():,} in `status`"
    )


run(main)
