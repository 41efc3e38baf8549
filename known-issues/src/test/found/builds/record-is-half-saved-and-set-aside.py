"""Each Kafka record counts an impression for a user and charges a campaign. The connector is stalled for three seconds, in which
the user is erased and then sees another ad. A record is saved whole, or set aside. So the campaign must be charged once,
after any record that is listed as set aside has been sent again, as the manual says. In the control nothing stalls."""

import signal
import time

from jobs import served, start
from kafka import Kafka, aside, offsets
from rig import CONTROL, inc, must, note, run

IMPRESSION = [inc("u1"), {"op": "increment", "key": "campaign", "name": "cents", "by": 100}]


def scenario():
    c, host = start()
    kafka = Kafka()
    kafka.order("create", "tags", 1)
    connector = kafka.connector(c)
    current = lambda: [f["lag_ms"] is not None and f["lag_ms"] < 500 for f in c.o.get("/v1/feeds")["feeds"]] == [True]
    must("the feed", lambda: offsets(c) and current())
    if not CONTROL:
        connector.send_signal(signal.SIGSTOP)
    c.write({"op": "erase", "key": "u1"})
    time.sleep(3)
    offset = kafka.send(IMPRESSION)
    connector.send_signal(signal.SIGCONT)
    must("the record", lambda: offsets(c)["tags-0"] == offset and current())
    first = served(c, host, "u1", "campaign")
    note("rows", first, "set aside", aside(c))
    listed = len(aside(c))
    if listed:
        offset = kafka.send(IMPRESSION)
        must("the record again", lambda: offsets(c)["tags-0"] == offset)
    last = served(c, host, "u1", "campaign")
    right = [{"n": "1"}, {"cents": "100"}]
    held = last == right and first in (right, [None, None])
    return (
        held,
        f"expected all or none of the record, and {right} in the end, got {first} with {listed} set aside, and then {last}",
    )


run(scenario)
