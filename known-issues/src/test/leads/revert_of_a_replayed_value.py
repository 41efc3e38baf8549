#!/usr/bin/env python3
"""While a job works out new scores, a bad writer sends yesterday's again, and deletes a key that only the job has.
Both hide what the job gave. A revert must mend those rows or name them. --control sends junk for the score."""
from rig import CONTROL, DIR, FILL, Cluster, file, lines, put, run, table


def scenario():
    c, built = Cluster("o", 1).wait(), {"k": {"score": "new"}, "added": {"score": "new"}}
    c.publish(FILL | {"k": {"score": "old"}}, at=0)
    c.cli("cut", "--stamp", DIR / "job", quiet=True)
    replay = [{"op": "set_tags", "key": "k", "tags": {"score": "old"}}, {"op": "delete", "key": "added"}]
    junk = [put(key, {"score": "junk"}) for key in built]
    c.cli("write", file("bad.jsonl", lines(junk if CONTROL else replay)), "--name", "etl")
    c.cli("publish", file("job/rows.jsonl", table(FILL | built)).parent, "--wait", quiet=True)
    answer = c.cli("revert", "--writer", "etl", "--since", "1h", "--wait", ok=False)
    named = lambda key: answer.returncode == 1 and f'"{key}"' in answer.said
    wrong = {key: got for key in built if (got := c.o.row(key)) != built[key] and not named(key)}
    return not wrong, f"expected both rows mended or named, got {wrong} and exit {answer.returncode}"


run(scenario)
