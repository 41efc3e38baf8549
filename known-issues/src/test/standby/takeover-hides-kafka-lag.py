"""Between `sources retire tidemark.followed` and the connector's start, reads must not say that they are fresh.
--control: no retire."""
import time
from rig import CONTROL, Kafka, main, must, now
from sites import Cluster, FILL, n_of, read, stop


def scenario(s):
    a, b = Cluster(s, "a", 1), Cluster(s, "b", 1)
    a.ready()
    b.ready()
    a.publish(FILL)
    f = b.follow(a, "--reload")
    b.level(a)
    k = Kafka(s)
    k("create tags 1")
    w = a.tool("w", *k.words("tags"))
    sub = b.subscriber("s")
    must("source", lambda: "tags-0" in a.sources())
    k.send("tags", 0, 1, "k")
    must("a read", lambda: n_of(read(sub, "k")) == 1)
    a.kill()
    w.kill()
    k.send("tags", 0, 100, "k")
    sent = now()
    time.sleep(5)
    stop(f)
    if not CONTROL:
        b.ok("sources", "retire", "tidemark.followed")
    time.sleep(5)
    age, got = now() - sent, read(sub, "k")
    return (
        got["staleness_ms"] is None or got["staleness_ms"] > age * 1000,
        f"it lacks 100 records of {age:.0f} s ago: {got}; {b.cli('check')}",
    )


main(scenario)
