#!/usr/bin/env python3
"""One connection to the object store stops taking bytes in the middle of a part, and every other works. `backup` neither resends that part nor fails.
--control breaks that connection instead. Needs `weed` (SeaweedFS)."""
import time
from rig import CONTROL, must, note, run, until
from proxy import Proxy
import base64, random, store


def test(c):
    port = store.start(c)
    c.start()
    c.publish({f"u-{i}": {"v": base64.b64encode(random.randbytes(1500)).decode()} for i in range(16000)}, "--at", 0)
    hit = []

    def once(data):
        if not hit and b"partNumber=2" in data[:300]:
            hit.append(1)
            if CONTROL:
                raise OSError("cut")
            time.sleep(400)

    store.use(c, Proxy(next(c.ports), port, once).url)
    p = c.spawn("backup", "backup", "--to", "s3://backups/today", "--origin", c.urls)
    must("the second part", lambda: hit)
    until(lambda: p.poll() is not None, 240, 1)
    note(c.said("backup"))
    return (
        p.poll() is not None,
        f"expected backup to finish or fail, got {'no end and no word after 240 s' if p.poll() is None else f'exit {p.poll()}'}",
    )


run(test, 1)
