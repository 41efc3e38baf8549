"""An idle partition's records have all been saved, and have expired. While the connector is being deployed,
the broker restarts cleanly. A partition with a source continues from its offset, so the next record must be saved.
The control has no restart of the broker."""


from jobs import served, start
from kafka import Kafka, offsets
from rig import CONTROL, inc, must, note, run, until


def scenario():
    c, host = start()
    kafka = Kafka()
    kafka.order("create", "tags", 1)
    connector = kafka.connector(c)
    must("the source", lambda: offsets(c))
    for i in range(5):
        kafka.send(inc("total"))
    must("the records", lambda: offsets(c)["tags-0"] == 4)
    kafka.order("trim", "tags", 0, 5)
    connector.terminate()
    connector.wait()
    if not CONTROL:
        kafka.stop()
        kafka.start()
    kafka.send(inc("total"))
    connector = kafka.connector(c, name="second")
    until(lambda: offsets(c)["tags-0"] == 5 or connector.poll() is not None, 60)
    row = served(c, host, "total")[0]
    note(connector.said()[-500:])
    return row == {"n": "6"}, f"expected a count of 6, got {row} and the connector's exit status {connector.poll()}"


run(scenario)
