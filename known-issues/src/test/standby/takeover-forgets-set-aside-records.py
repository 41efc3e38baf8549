"""A record was set aside at the primary. After a takeover as docs/following.md gives it, `check` must show the gap.
--control: no takeover."""
import time
from rig import CONTROL, Kafka, main, must
from sites import Cluster, FILL, add, read, stop


def scenario(s):
    a, b = Cluster(s, "a", 1), Cluster(s, "b", 1)
    a.ready()
    b.ready()
    a.publish(FILL)
    a.write(add("direct"))
    a.ask("/v1/changes", {"source": "src", "after": -1, "through": 0, "changes": [{**add("k"), "offset": 0}]})
    f = b.follow(a, "--reload")
    b.level(a)
    k = Kafka(s)
    k("create tags 1")
    w = a.tool("w", *k.words("tags"))
    must("source", lambda: "tags-0" in a.sources())
    k.send("tags", 0, 1, "u1", "null")
    k.send("tags", 0, 1, "k")
    must("records", lambda: a.count("k") == 2)
    stop(w)
    b.level(a)
    stop(f)
    c = a if CONTROL else b
    if not CONTROL:
        a.kill()
        b.ok("sources", "retire", "tidemark.followed")
    c.ok("sources", "retire", "src")
    c.tool("w2", *k.words("tags"))
    sub = c.subscriber("s")
    time.sleep(12)
    check = c.cli("check")
    return check[0] != 0, f"{read(sub, 'u1')}; {check}"


main(scenario)
