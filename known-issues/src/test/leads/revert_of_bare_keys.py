#!/usr/bin/env python3
"""In a table of keys with no tags, a bad writer deletes one and adds another while a job runs. After that build, a revert
must mend both rows or name them. --control gives the rows a tag."""
from rig import CONTROL, DIR, Cluster, file, lines, put, run, table

TAGS = {"a": "1"} if CONTROL else {}


def scenario():
    c, rows = Cluster("o", 1).wait(), {f"u{i}": TAGS for i in range(200)}
    c.publish(rows, at=0)
    c.cli("cut", "--stamp", DIR / "job", quiet=True)
    c.cli("write", file("bad.jsonl", lines([{"op": "delete", "key": "u1"}, put("new", TAGS)])), "--name", "etl")
    c.cli("publish", file("job/rows.jsonl", table(rows | {"more": TAGS})).parent, "--wait", quiet=True)
    answer = c.cli("revert", "--writer", "etl", "--since", "1h", "--wait", ok=False)
    named = lambda key: answer.returncode == 1 and f'"{key}"' in answer.said
    wrong = {key: got for key in ("u1", "new") if (got := c.o.row(key)) != rows.get(key) and not named(key)}
    return not wrong, f"expected both rows mended or named, got {wrong} and exit {answer.returncode}"


run(scenario)
