#!/usr/bin/env python3
"""In a placed table of 10,000 rows the tag `segment` of 500 expires, and then a nightly job and an hourly one take their cuts. The hourly job merges a `score` into those rows, and the nightly one, published next, gives every row a new `segment`.
The promise: a whole build gives way only to the tags that a later --changed-only build set or removed, leaving out an expired tag changes nothing, and so the version has the job's tags.
With --control the origins hold the table."""
import sys

sys.dont_write_bytecode = True

import json
import os
import tempfile
import time
from pathlib import Path

from rig import CONTROL, Cluster, DIR, js, must, run

KEYS, OTHERS = [f"u{i}" for i in range(500)], [f"other{i}" for i in range(9500)]


def scenario():
    c = Cluster().start()
    for i in range(0 if CONTROL else 3):
        c.node(f"t{i}", "table-server", "--zone", f"z{i}")
    must(
        "the table",
        lambda: c.cli("table", "create", "users", *["--placed"] * (not CONTROL), ok=False, quiet=True).returncode == 0,
    )
    c.build([{"key": k, "tags": {"id": os.urandom(20).hex()}} for k in KEYS + OTHERS], "users", first=True)(
        "--wait", quiet=True
    )

    def cut():
        """As `tidemark cut --stamp`, just after a write."""
        while True:
            last = c.write("app", {"op": "increment", "key": "visits", "name": "n", "by": 1}, table="users")
            taken = c.o.get("/v1/cuts", method="POST", table="users")
            if taken["position"] == last:
                folder = Path(tempfile.mkdtemp(dir=DIR))
                (folder / "_stamp.json").write_text(
                    json.dumps({k: taken[k] for k in ("position", "log_id", "chain", "point")} | {"cut": taken["name"]})
                )
                return folder

    deadline = int(time.time()) + 4
    c.write(
        "app",
        *({"op": "set_tags", "key": k, "tags": {"segment": "old"}, "expires": deadline} for k in KEYS),
        table="users",
    )
    time.sleep(deadline + 1.2 - time.time())
    nightly, hourly = cut(), cut()
    rows = [js(l) for l in c.cli("export", "--stamp", nightly, "--table", "users", quiet=True).stdout.splitlines()]
    assert not any("segment" in row["tags"] for row in rows)
    (nightly / "rows.jsonl").write_text(
        "".join(json.dumps({**row, "tags": row["tags"] | {"segment": "new"}}) + "\n" for row in rows)
    )
    (hourly / "rows.jsonl").write_text("".join(json.dumps({"key": k, "tags": {"score": "7"}}) + "\n" for k in KEYS))
    c.cli("publish", hourly, "--merge", "--wait", "--table", "users", quiet=True)
    c.cli("publish", nightly, "--wait", "--table", "users", quiet=True)
    got = must("a read", lambda: c.o.read(*KEYS, table="users").get("rows"))
    wrong = [row for row in got if (row.get("score"), row.get("segment")) != ("7", "new")]
    return (
        not wrong,
        f"expected the nightly segment in all {len(KEYS)} rows, got {len(wrong)} rows without it {wrong[:1]}",
    )


run(scenario)
