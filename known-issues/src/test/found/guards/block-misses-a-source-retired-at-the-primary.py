"""A source is retired from its feed at the primary. After a takeover, a block of the feed at the standby must stop that source's records (writers.md).
The control retires the source at the standby, after the takeover."""
from rig import CONTROL, FILL, Cluster, put, run


def record(offset):
    change = put("ann", {"a": str(offset)}, offset=offset)
    return {"source": "tags-0", "after": offset - 1, "through": offset, "changes": [change]}


def scenario():
    c, s = Cluster("o", 1), Cluster("s", 1)
    c.wait().publish(FILL)
    c.o.call("/v1/feeds/proof", {"feed": "tags", "ends": {"tags-0": -1}})
    c.send(record(0))
    if not CONTROL:
        s.wait().cli("follow", "--from", c.urls, "--until-end")
        c.cli("sources", "retire", "tags-0")
    s.wait().cli("follow", "--from", c.urls, "--until-end")
    s.cli("sources", "retire", "tidemark.followed")
    if CONTROL:
        s.cli("sources", "retire", "tags-0")
    s.cli("writers", "block", "tags")
    code, _ = s.o.call("/v1/changes", record(1))
    return code == 403, f"expected 403, got {code} and {s.o.row('ann')}"


run(scenario)
