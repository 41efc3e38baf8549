#!/usr/bin/env python3
"""W24: the last 100,000 refused records stay refused. One refusal past the cap forgets a whole source's. --control stays at the cap."""
from rig import BASE, CONTROL, Cluster, call, create, inc, must, ok, run


def main():
    Cluster(1)
    create(BASE, "t")
    path = "/v1/changes?table=t"
    row = lambda seq, v: ok(
        BASE, path, {"writer": "m", "seq": seq, "changes": [{"op": "put", "key": "k", "tags": {"n": v}}]}
    )
    body = lambda source, offsets: {
        "source": source,
        "after": -1,
        "through": offsets[-1],
        "changes": [{**inc(), "offset": o} for o in offsets],
    }
    row(1, "text")
    sent = [body("a", range(i, i + 5000)) for i in range(0, 100_000, 5000)]
    for b in sent + [body("b", [0])] * (not CONTROL):
        must("a refusal", lambda: call(BASE, path, b)[0] == 400)
    row(2, "0")
    got = must("an answer", lambda: (a := call(BASE, path, sent[-1]))[0] in (200, 400) and a)
    return got[0] == 400, f"expected 400 for a late copy of the latest 5,000 refused records, got {str(got)[:90]}"


run(main)
