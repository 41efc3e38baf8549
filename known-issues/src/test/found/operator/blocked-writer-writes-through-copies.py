"""The writer etl has its own certificate. It is blocked, and the table is frozen. It then sends its change to POST /v1/copies,
though the table is no standby. Once a block or a freeze has been answered, nothing that it stops is saved (guarantees.md).
The control sends the change to /v1/changes."""
import uuid

import time

from rig import CONTROL, Cluster, FILL, credentials, note, put, run


def field(number, data):
    return bytes([number << 3 | 2, len(data)]) + data


def copy_of_one_put():
    change = b"\x00" + b"\x02u1" + b"\x06\x01a\x03bad"
    return b"\x03" + field(1, uuid.uuid4().bytes) + bytes([3 << 3, 1]) + field(6, b"\x01" + change + b"\x00\x00")


def scenario():
    credentials("origin", "admin", "etl=write", "host=subscriber")
    c = Cluster("o", 1).wait()
    host = c.node("host", "subscriber")
    c.publish(FILL)
    host.wait()
    c.cli("writers", "block", "etl", "--reason", "wrong segments")
    c.cli("table", "freeze", "default", "--reason", "wrong segments")
    if CONTROL:
        answer = c.o.call("/v1/changes", {"writer": "etl", "seq": 1, "changes": [put("u1", {"a": "bad"})]}, who="etl")
    else:
        answer = c.o.call(
            "/v1/copies", copy_of_one_put(), who="etl", headers={"Content-Type": "application/octet-stream"}
        )
    note(answer, c.o.call("/v1/log?after=0&positions=true"))
    time.sleep(2)
    row = host.row("u1")
    return row == FILL["u1"], f"expected a refusal and the row {FILL['u1']}, got {answer[0]} and {row}"


run(scenario)
