"""Three origins come back from an outage of 45 s. Two boot with clocks that are behind, by one hour and by two, until NTP sets them.
No clock is ever ahead, and no two agree, so the time must be in doubt, and nothing may expire early.
The control leaves only one clock behind. It needs libfaketime."""
import time

from clocks import set_clock
from rig import CONTROL, Cluster, must, note, run, until


def put(key, ttl):
    return {"op": "set_tags", "key": key, "tags": {"a": "1"}, "ttl": ttl}


def scenario():
    c = Cluster(3).start()
    c.build([{"key": f"k{i}", "tags": {"a": "1"}} for i in range(20)], first=True)()
    s = c.node("s1", "subscriber").wait()
    c.write("w", put("old", "20s"))
    order = c.o.get("/v1/restrictions?kind=writer&writer=bad", method="DELETE")["url"].split(str(c.o.port + 2), 1)[1]
    c.cli("writers", "block", "bad", quiet=True)
    for o in c.origins:
        o.kill()
    time.sleep(45)
    wrong = c.origins[:1] if CONTROL else c.origins[:2]
    for o, seconds in zip(wrong, (-3600, -7200)):
        set_clock(o, seconds)
    for o in [o.start() for o in c.origins]:
        o.wait()
    late = must("an answer", lambda: (r := c.o.call(order, method="DELETE"))[0] in (200, 409) and r)[0]
    fresh = c.node("s2", "subscriber").wait()
    old = fresh.read("old")
    note("the late order:", late, "; a new host reads", old, "; true time", int(time.time()))
    c.cli("check", ok=False)
    sent = time.time()
    body = {"writer": "w2", "seq": 1, "changes": [put("new", "40s")]}
    early = until(lambda: c.o.call("/v1/changes", body)[0] == 200, 3)
    for o in wrong:
        set_clock(o, 0)
    if not early:
        sent = time.time()
        c.send(body)
    time.sleep(8)
    new, age = s.read("new"), time.time() - sent
    note(new)
    shown = old["rows"][0] is not None and old["staleness_ms"] is not None
    return new["rows"][0] is not None and not shown and late == 409, (
        f"expected a tag with a ttl of 40 s to be there after {age:.0f} s, one that expired in the outage to be hidden or stale, and 409 for a lapsed ticket, "
        f"got {new['rows'][0]}, {old['rows'][0]} with a staleness of {old['staleness_ms']} ms, and {late}"
    )


run(scenario)
