"""A backfill with week-old timestamps is read by a job. The broker then loses its last five records in a power cut,
and five others take their offsets. The first connector saves those, and the job's build, stamped with offsets alone, is published.
A version has every saved record that its build lacks, or is refused. In the control the timestamps are of today."""

import os
import time

from jobs import publish, served, start
from kafka import Kafka, offsets
from rig import CONTROL, FILL, must, put, run


def scenario():
    c, host = start()
    kafka = Kafka()
    kafka.order("create", "tags", 1)
    millis = "" if CONTROL else int(1000 * (time.time() - 7 * 86400))
    send = lambda keys: [kafka.send(put(key, {"a": "1"}), millis=millis) for key in keys]
    kept, lost, later = ([f"{name}{i}" for i in range(5)] for name in ("kept", "lost", "later"))
    send(kept)
    segment = kafka.data / "tags-0" / f"{0:020}.log"
    synced = segment.stat().st_size
    send(lost)
    kafka.kill()
    os.truncate(segment, synced)
    kafka.start()
    if send(later) != [5, 6, 7, 8, 9]:
        raise RuntimeError("the offsets were not used again")
    c.cli(*kafka.words("--start-at", "earliest"))
    kafka.connector(c)
    must("the records", lambda: offsets(c).get("tags-0") == 9)
    if None in served(c, host, *later):
        raise RuntimeError("the records were not saved")
    build = {**FILL, **{key: {"a": "1"} for key in kept + lost}}
    done = publish(c, "night", build, {"next_offsets": {"tags-0": 10}}, ok=False)
    gone = served(c, host, *later).count(None)
    return (
        gone == 0,
        f"expected the five saved records or a refusal, got the exit status {done.returncode} and {gone} of them gone",
    )


run(scenario)
