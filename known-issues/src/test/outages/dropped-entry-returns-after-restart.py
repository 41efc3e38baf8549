#!/usr/bin/env python3
"""X2: a ttl counts from the save. Both followers die, the leader takes a write and steps down, and is killed 3 s later.
All start again, the retry is acknowledged, and the row is read at once. --control leaves the leader running."""
import time
from rig import BASE, CONTROL, Cluster, call, create, inc, must, ok, run


def main():
    c = Cluster(3)
    create(BASE, "t")
    [ok(p, "/v1/changes?table=t", {"writer": f"x{p}", "seq": 1, "changes": [inc()]}) for p in c.ports]
    for turn in range(3):
        c.wait()
        time.sleep(2)
        l = c.leader()
        P = c.ports[l]
        down = [i for i in range(3) if i != l]
        key = f"u{turn}"
        w = {"writer": key, "seq": 1, "changes": [{"op": "put", "key": key, "tags": {"blocked": "1"}, "ttl": "8s"}]}
        [c.kill(i) for i in down]
        print("first try", call(P, "/v1/changes?table=t", w, t=2))
        time.sleep(3)
        if not CONTROL:
            c.kill(l)
            down.append(l)
        time.sleep(6)
        [c.start(i) for i in down]
        saved = must("the save", lambda: (a := call(P, "/v1/changes?table=t", w))[0] == 200 and a[1], 90)
        t = time.time()
        r = must(
            "a read",
            lambda: (a := call(P, "/v1/read?table=t", {"keys": [key]}))[0] == 200
            and a[1].get("position", 0) >= saved["last"]
            and a[1],
            20,
        )
        print(saved, r, time.time() - t)
        if r["rows"][0] is None and time.time() - t < 6:
            return False, f"expected an acknowledged row with a ttl of 8 s {time.time() - t:.1f} s later, got none"
    return True, "expected each acknowledged row, got each"


run(main)
