#!/usr/bin/env python3
"""A table takes writes before its first publish, whose build has text in one counter. An increment of that counter is acknowledged while `publish` still shows its progress, before the commit.
The promise: a build in which a change logged since the stamp would increment a non-integer is rejected, or halted, and the change is kept (publish-command.md's Fit check, NW2). So either the publish or the write must be refused.
With --control the increment comes just before the publish."""
import sys

sys.dont_write_bytecode = True

import json
import os
import subprocess

from rig import CONTROL, Cluster, DIR, ENV, PROCS, TM, note, run


def scenario():
    c = Cluster(3).start()
    increment = lambda: c.send(
        {"writer": "app", "seq": 1, "changes": [{"op": "increment", "key": "u7", "name": "spent", "by": 3}]}
    )
    (DIR / "rows.jsonl").write_text(
        "".join(
            json.dumps({"key": f"u{i}", "tags": {"spent": "n/a" if i == 7 else "100", "a": os.urandom(100).hex()}})
            + "\n"
            for i in range(200000)
        )
    )
    answer = increment() if CONTROL else None
    p = subprocess.Popen(
        [TM, "publish", DIR / "rows.jsonl", "--at", "0", "--origin", c.urls],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        env=ENV,
    )
    PROCS.append(p)
    for line in p.stdout:
        note("publish:", line.strip()[:150])
        if not answer and line.startswith(("building", "auditing", "syncing", "copying", "loading")):
            answer = increment()
            note("the increment gets", answer, "and the versions are", c.o.get("/v1/versions")["versions"])
    row = c.o.row("u7")["spent"] if p.wait() == 0 else None
    return (
        p.returncode != 0 or answer[0] != 200,
        f"expected the publish or the write to be refused, got exit {p.returncode}, answer {answer[0]} and spent={row}",
    )


run(scenario)
