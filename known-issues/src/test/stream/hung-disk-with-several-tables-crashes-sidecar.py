"""While the disk hangs, each table queues 16 MiB of log for it on the heap. A sidecar with 12 busy tables, of 5 MB in all, exits.
It has 768 MB, where the manual asks for about 410. --control leaves the disk working."""
import base64
import os
import time
from hung import hangable
from rig import CONTROL, run, until


def test(lab):
    o = lab.origin("o")
    lab.up([o])
    tables = [f"t{i}" for i in range(12)]
    for t in tables:
        lab.create(t)
    s = lab.subscriber("s", *[x for t in tables for x in ("--table", t)])
    s.jvm = "-XX:MaxRAM=768m"
    switch = hangable(lab, s)
    lab.up([s])
    if not CONTROL:
        switch.touch()
    rows = [
        {"op": "put", "key": f"k{i}", "tags": {"t": {"base64": base64.b64encode(os.urandom(4000)).decode()}}}
        for i in range(100)
    ]
    for turn in range(1, 56):
        for t in tables:
            lab.write(rows, t)
        time.sleep(0.6)
        if not s.alive():
            break
    until(lambda: not s.alive() or all(s.status(t).get("position") == lab.heads[t] for t in tables), 20)
    if not s.alive() and not s.said("OutOfMemoryError"):
        raise RuntimeError("the sidecar ended for another reason")
    return (
        s.alive(),
        f"expected the sidecar to go on from memory, got {'that' if s.alive() else 'an exit for lack of heap'} after {turn * .4:.0f} MB of changes in each table",
    )


run(test)
