"""While the connector is being restarted, a user is erased, and three seconds later signs up again through the topic.
Changes after an erasure are saved as usual, so the new row must be there, or come from a replay of what was set aside.
In the control the connector keeps running."""

import time

from jobs import served, start
from kafka import Kafka, aside, offsets
from rig import CONTROL, must, note, put, run


def scenario():
    c, host = start()
    kafka = Kafka()
    kafka.order("create", "tags", 1)
    connector = kafka.connector(c)
    must("the feed", lambda: offsets(c) and [f["lag_ms"] is not None for f in c.o.get("/v1/feeds")["feeds"]] == [True])
    if not CONTROL:
        connector.terminate()
        connector.wait()
    c.write({"op": "erase", "key": "u1"})
    time.sleep(3)
    offset = kafka.send(put("u1", {"plan": "new"}))
    CONTROL or kafka.connector(c)
    must("the record", lambda: offsets(c)["tags-0"] == offset)
    listed = aside(c)
    if listed:
        note(listed)
        c.cli("set-aside", "replay", "--all", ok=False)
    row = served(c, host, "u1")[0]
    errors = [each["error"] for each in listed]
    return row == {"plan": "new"}, f"expected the returning user's row, got {row}, with {errors} set aside and replayed"


run(scenario)
