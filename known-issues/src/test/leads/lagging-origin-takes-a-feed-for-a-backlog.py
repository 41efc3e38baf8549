#!/usr/bin/env python3
"""A key is erased while one origin is frozen, and a feed proves that it has passed that. Its next change to the key reaches that origin as it thaws. --control: it has caught up first."""
import json
import time
from rig import CONTROL, Cluster, background, http, inc, js, must, run


def scenario():
    c = Cluster("o", 3).wait()
    must("the table", lambda: c.o.call("/v1/tables/caps?builds=false", {}, t=30)[0] in (200, 409))
    c.write(inc("k"), table="caps")
    c.o = c.leader()
    frozen = next(o for o in c.origins if o is not c.o)

    def prove():
        token = js(c.o.call("/v1/feeds/token", {}, table="caps")[1]).get("token")
        proof = {"feed": "feed", "token": token, "ends": {"feed-0": -1}}
        return js(c.o.call("/v1/feeds/proof", proof, table="caps")[1]).get("proved")

    def keep_proving():
        while True:
            prove()
            time.sleep(0.05)

    background(keep_proving)
    must("a proof", prove)
    for offset, key in enumerate("abc"):
        link = http.client.HTTPConnection("127.0.0.1", frozen.port + 2, timeout=60)
        link.request("GET", "/v1/feeds?table=caps")
        link.getresponse().read()
        frozen.pause()
        c.write({"op": "erase", "key": key}, table="caps")
        must("a proof", prove)
        time.sleep(1.5)
        if CONTROL:
            frozen.thaw()
            time.sleep(3)
        write = {"source": "feed-0", "after": offset - 1, "through": offset, "changes": [inc(key) | {"offset": offset}]}
        link.request("POST", "/v1/changes?table=caps", json.dumps(write))
        frozen.thaw()
        if link.getresponse().status != 200:
            must("the write", lambda: c.o.call("/v1/changes", write, table="caps")[0] in (200, 409))
    aside = c.o.get("/v1/set-aside", "caps")["records"]
    rows = [c.o.row(key, "caps") for key in "abc"]
    return all(rows) and not aside, f"expected three rows and nothing set aside, got {rows} and {len(aside)} entries"


run(scenario)
