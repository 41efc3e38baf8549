"""A feed that proves is seconds behind. Its backlog has a put for each of 150 users, who are erased one by one by someone else, each while the feed is sending
that user's old record. No fault. Either order is fine: the put is saved first and erased, or it is set aside. So no row may be left (erasure.md, "A feed's
backlog"). The control sends each record once the erasure is answered. With --old it runs on 0.5.0."""
import random
import sys
import time

from rig import CONTROL, FILL, TM, Cluster, background, js, note, old, put, run

USERS = 150


def scenario():
    c = Cluster("o", 1, tm=old() if "--old" in sys.argv else TM).wait()
    c.publish(FILL)
    c.send({"source": "crm-0", "after": -1, "through": 0, "changes": []})
    for end in (0, 0, USERS):
        token = js(c.o.call("/v1/feeds/token", b"")[1])["token"]
        c.o.call("/v1/feeds/proof", {"feed": "crm", "token": token, "ends": {"crm-0": end}})
    time.sleep(3)
    note(c.o.get("/v1/feeds"))
    for i in range(1, USERS + 1):
        erasing = background(c.write, {"op": "erase", "key": f"u{i}"})
        erasing.join(None if CONTROL else random.uniform(0, 0.004))
        code, out = c.send(
            {"source": "crm-0", "after": i - 1, "through": i, "changes": [put(f"u{i}", {"a": "old"}, offset=i)]}
        )
        erasing.join()
        if code != 200:
            raise RuntimeError(out)
    back = [f"u{i}" for i in range(1, USERS + 1) if c.o.row(f"u{i}")]
    for key in back[:1]:
        c.cli("history", key)
    return not back, f"expected no row for the {USERS} erased users, got {len(back)}"


run(scenario)
