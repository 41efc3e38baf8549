#!/usr/bin/env python3
"""A feed with the certificate `etl` sends five tables so many unusable records that their set-aside lists pass 64 MiB together.
From then on its writes that also carry an unusable record lose their writer's name: `revert --writer etl` leaves them, and `writers block etl` does not stop them.
The promises: the log names the certificate, a revert takes back all of the writer's changes, and nothing is saved once a block is answered.
With --control the unusable records are small, so the lists do not fill."""
import sys

sys.dont_write_bytecode = True

import time

from rig import CONTROL, Cluster, js, must, note, run


def scenario():
    c = Cluster(certificates=["etl=write"]).start()
    tables, offsets = [f"t{i}" for i in range(5)], {}
    for t in tables:
        must("a table", lambda: c.o.call(f"/v1/tables/{t}?builds=false", method="POST")[0] in (200, 409))

    def feed(t, changes, unusable, size):
        after = offsets.get(t, -1)
        first = after + 1 + len(changes)
        bad = [
            {"offset": first + i, "error": "undecodable", "value": "x" * (10 if CONTROL else size)}
            for i in range(unusable)
        ]
        body = {
            "source": "tags-0",
            "after": after,
            "through": first + unusable - 1,
            "unusable": bad,
            "changes": [{**x, "offset": after + 1 + i} for i, x in enumerate(changes)],
        }
        code, out = c.send(body | ({"generation": 0} if t in offsets else {}), table=t, who="etl")
        if code == 200:
            offsets[t] = body["through"]
        return code, out

    since, last = int(time.time()) - 1, tables[-1]
    c.write("shop", {"op": "increment", "key": "u", "name": "n", "by": 5}, table=last)
    for count in [500] * 7 + [100, 20, 4, 1]:
        for t in tables:
            assert feed(t, [], count, 4000)[0] == 200
    add = [{"op": "increment", "key": "u", "name": "n", "by": 100}]
    assert feed(last, add, 0, 0)[0] == 200 and feed(last, add, 1, 4000)[0] == 200
    c.cli("writers", "block", "etl")
    assert feed(last, add, 0, 0)[0] == 403
    code, out = feed(last, add, 1, 4000)
    note("after the block, a write with one unusable record gets", code, out)
    note(
        "the log's writers:",
        [js(l).get("writer") for l in c.o.call("/v1/log?after=0&positions=true", table=last)[1].splitlines()],
    )
    c.cli("revert", "--table", last, "--writer", "etl", "--since", since, "--wait")
    n = c.o.row("u", table=last)["n"]
    return (
        code != 200 and n == "5",
        f"expected the blocked writer to be refused and n=5 after its revert, got {code} and n={n}",
    )


run(scenario)
