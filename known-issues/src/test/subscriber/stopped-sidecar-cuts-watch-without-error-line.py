#!/usr/bin/env python3
"""A sidecar that gets SIGTERM breaks its watches' connections, and sends no `error` line. The control ends the watch by a drop of the table."""
import http.client
import json
from rig import CONTROL, must, note, run


def test(rig):
    rig.origin()
    rig.create("t", builds=False)
    rig.put("t", "a", v="1")
    sub = rig.sidecar("s1", "--table", "t")
    must("the sidecar", lambda: sub.at("t"))
    c = http.client.HTTPConnection("127.0.0.1", sub.http, timeout=60)
    c.request("GET", "/v1/watch?table=t")
    r = c.getresponse()
    while (last := json.loads(r.readline()))["event"] != "synced":
        pass
    rig.cli("table", "drop", "t", "--yes") if CONTROL else sub.p.terminate()
    try:
        for _ in range(200):
            if not (line := r.readline()):
                break
            last = json.loads(line)
    except (http.client.HTTPException, ConnectionError) as e:
        note(repr(e))
    return last["event"] == "error", f"expected an error line at the watch's end, got {last}"


run(test)
