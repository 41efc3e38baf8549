#!/usr/bin/env python3
"""One bit flips in the first 56 bytes of a shared file. The agent must repair that within a scrub pass (8 s here).
--control: the bit is in the word that names the newest step."""
import os
from rig import CONTROL, must, run, until


def test(r):
    r.origin()
    r.publish("default", [("u1", {"a": "1"})])
    a = r.agent("a1", r.share())
    must("the agent", a.ready)
    with open(a.share / "default.table", "r+b", buffering=0) as f:
        at = 130 if CONTROL else 26
        os.pwrite(f.fileno(), bytes([os.pread(f.fileno(), 1, at)[0] ^ 1]), at)
    get = lambda: r.cli("get", "u1", "--attach", a.share, check=False)
    ok = until(lambda: get()[0] == 0, 45, 2)
    return (
        ok,
        f"expected a new reader to read within 45 s, got {get()[1].replace(str(a.share), 'DIR')!r}, and the agent says {a.brief()}",
    )


run(test)
