"""While the connector is down for seconds, a transaction aborts and Kafka compacts it away. The connector then stops for good.

Promises: K2 (aborted transactions are skipped) and K18 (it exits only if records that were to be saved are gone).
Every key is different, so no committed record is ever compacted. --control commits the transaction.
"""
import time

from kafka import Kafka, offsets
from rig import CONTROL, FILL, Cluster, inc, must, run, until


def scenario():
    c, k = Cluster("o", 1), Kafka()
    c.wait().publish(FILL)
    k.order("create", "tags", 1, 1, "cleanup.policy=compact", "segment.ms=1000", "min.cleanable.dirty.ratio=0.01")
    connector = k.connector(c)
    must("the source", lambda: offsets(c))
    k.send(inc("n"), key="first")
    must("the first record", lambda: c.o.row("n") == {"n": "1"})
    connector.terminate()
    connector.wait()
    k.order("begin", "t")
    k.send(inc("other"), key="in-the-transaction", txn="t")
    k.order("commit" if CONTROL else "abort", "t")
    for i in range(4):
        time.sleep(1.2)
        k.send(inc("n"), key=f"later-{i}")
    time.sleep(3)
    connector = k.connector(c, name="again")
    until(lambda: connector.poll() is not None or c.o.row("n") == {"n": "5"}, 40)
    row = c.o.row("n")
    return (
        row == {"n": "5"},
        f"expected all 5 committed records; got {row}, exit code {connector.poll()}: {connector.said()[-160:]}",
    )


run(scenario)
