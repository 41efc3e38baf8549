"""A source is retired from its feed under 0.5.0, which keeps no trace of that feed. After the upgrade, a block of the feed must stop that source's
records (writers.md). The control retires it after the upgrade."""
from rig import CONTROL, FILL, TM, Cluster, must, old, put, run


def record(offset):
    change = put("ann", {"a": str(offset)}, offset=offset)
    return {"source": "tags-0", "after": offset - 1, "through": offset, "changes": [change]}


def scenario():
    c = Cluster("o", 1, tm=old()).wait()
    c.publish(FILL)
    c.o.call("/v1/feeds/proof", {"feed": "tags", "ends": {"tags-0": -1}})
    c.send(record(0))
    if not CONTROL:
        c.cli("sources", "retire", "tags-0")
    c.tm = TM
    c.o.roll(TM).wait()
    must("the feature", lambda: "release-5-1" in c.features())
    if CONTROL:
        c.cli("sources", "retire", "tags-0")
    c.cli("writers", "block", "tags")
    code, _ = c.o.call("/v1/changes", record(1))
    return code == 403, f"expected 403, got {code} and {c.o.row('ann')}"


run(scenario)
