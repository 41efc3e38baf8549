#!/usr/bin/env python3
"""A table is limited to 4 MB. A build that brings it to about 3.3 MB is held at its canaries, and a writer adds rows meanwhile, until it
is refused. The rollout is resumed. A limit refuses the writes and builds that would grow the table past it, so the live table must stay
within it. --control: the writer comes after the rollout."""
import time
from pastlib import cut, exported, start
from rig import CONTROL, js, lines, must, noise, note, put, run, until

LIMIT = 4_000_000


def main():
    old = {f"user-{i}": {"a": noise(i, 200)} for i in range(1000)}
    c = start(old)
    c.node("host", "subscriber").wait()
    c.cli("table", "limit", "default", "--max-size", "4MB")
    job = cut(c)
    rows = [{**row, "tags": {**row["tags"], "b": noise(row["key"], 2200)}} for row in exported(c, job)]
    (job / "rows.jsonl").write_text(lines(rows))
    c.cli("publish", job, "--force=size", "--wait", *["--hold"] * (not CONTROL))
    time.sleep(3)
    for seq in range(1, 400):
        changes = [put(f"new-{seq}-{i}", {"a": noise((seq, i), 1000)}) for i in range(20)]
        code, out = c.send({"writer": "etl", "seq": seq, "changes": changes})
        if code != 200:
            break
        time.sleep(0.02)
    note("the writer saved", 20 * (seq - 1), "rows, and then got", code, out.get("error"))
    if not CONTROL:
        c.cli("rollout", "resume", ok=False)
    until(lambda: c.versions()[-1][1] == "live", 30)
    time.sleep(3)
    status = js(c.cli("status", "--json", ok=False, quiet=True).stdout)
    size = must("the table's size", lambda: status["tables"][0]["size_bytes"], 1)
    return size <= 1.05 * LIMIT, f"expected a table of at most {LIMIT:,} bytes, got {size:,} by `status`"


run(main)
