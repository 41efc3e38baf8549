"""--dry-run shows no record, and passes a wrong mapping, if the topic ends with an aborted transaction.

Promise: K7 (it shows the latest ten records, and exits with 1 if one is unusable). --control has no transaction.
"""
import subprocess

from kafka import Kafka
from rig import CONTROL, ENV, TM, file, run


def scenario():
    k = Kafka()
    k.order("create", "tags", 1, 1)
    for i in range(50):
        k.send({"user_id": i})
    if not CONTROL:
        k.order("begin", "t")
        for i in range(20):
            k.send({"user_id": i}, txn="t")
        k.order("abort", "t")
    wrong = file("mapping.json", '{"op": "set_tags", "key": "user-${userId}", "tags": {"a": ""}}')
    r = subprocess.run(
        [TM, *k.words("--mapping", str(wrong), "--dry-run")], capture_output=True, text=True, env=ENV, timeout=90
    )
    last = r.stdout.strip().split("\n")[-1]
    return (
        r.returncode == 1 and " of 10 " in last,
        f"expected 10 unusable records and exit code 1; got {r.returncode}: {last}",
    )


run(scenario)
