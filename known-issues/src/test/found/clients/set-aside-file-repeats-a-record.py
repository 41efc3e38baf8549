"""While a table is frozen, the connector appends the same unusable record to its --set-aside file every 10 s.

Promises: K1 and K32 (a record is set aside once, and the file gets each). --control has no freeze.
"""
import time

from kafka import Kafka, aside, offsets
from rig import CONTROL, DIR, FILL, Cluster, inc, must, run


def scenario():
    c, k, copies = Cluster("o", 1), Kafka(), DIR / "aside.jsonl"
    c.wait().publish(FILL)
    k.order("create", "tags", 1, 1)
    k.connector(c, "--set-aside", copies)
    must("the source", lambda: offsets(c))
    if not CONTROL:
        c.cli("table", "freeze", "default", "--writes", "--reason", "an incident")
    k.order("begin", "t")  # So that one poll has both.
    k.send(inc("n"), txn="t")
    k.send({"op": "incremnt", "key": "n", "name": "n", "by": 5}, txn="t")
    k.order("commit", "t")
    time.sleep(25)
    if not CONTROL:
        c.cli("table", "unfreeze", "default")
    must("the record to be set aside", lambda: aside(c))
    time.sleep(2)
    count = len(copies.read_text().splitlines())
    return count == 1, f"expected one line in the file, as the origins list {len(aside(c))} record; got {count}"


run(scenario)
