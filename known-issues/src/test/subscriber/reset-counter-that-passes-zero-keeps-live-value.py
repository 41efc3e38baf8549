#!/usr/bin/env python3
"""A build drops a counter of -2. After its cut, the counter is raised by 2 with a deadline, and then by 5 with none.

The new version must have 7. It has the live table's 5, as the counter's passing through 0 is taken for a new window.
The control starts from -3.
"""

import json
import time

from rig import CONTROL, call, run


def test(rig):
    rig.origin()
    rig.publish("default", [("u", {"n": "-3" if CONTROL else "-2", "t": "x"})])
    at = call(rig.o.http, "/v1/cuts", {})[1]["position"]
    rig.write("default", {"op": "increment", "key": "u", "name": "n", "by": 2, "ttl": "1h"})
    time.sleep(2)
    rig.write("default", {"op": "increment", "key": "u", "name": "n", "by": 5})
    build = rig.dir / "changed.jsonl"
    build.write_text(json.dumps({"key": "u", "tags": {"t": "x"}}) + "\n")
    rig.cli("publish", build, f"--at={at}", "--changed-only", "--force", "--one-wave", "--wait")
    (row,) = rig.o.read("default", "u")[1]["rows"]
    return row.get("n") == "7", f"expected n to be 7, got {row}"


run(test)
