"""After a takeover as docs/following.md gives it, a `write --follow` is pointed at the standby. Its lines must be saved once.
--control: no takeover."""
import time
from rig import CONTROL, inc, main, must
from sites import Cluster, FILL, add, stop


def scenario(s):
    a, b = Cluster(s, "a", 1), Cluster(s, "b", 1)
    a.ready()
    b.ready()
    a.publish(FILL)
    a.write(add("direct"))
    a.ask("/v1/changes", {"source": "src", "after": -1, "through": 0, "changes": [{**add("k"), "offset": 0}]})
    f = b.follow(a, "--reload")
    b.level(a)
    feed = s.dir / "feed.jsonl"
    feed.write_text((inc("line") + "\n") * 100)
    w = a.tool("w", "write", "--follow", feed)
    must("lines", lambda: a.count("line") == 100)
    stop(w)
    b.level(a)
    stop(f)
    c = a if CONTROL else b
    if not CONTROL:
        a.kill()
        b.ok("sources", "retire", "tidemark.followed")
    c.ok("sources", "retire", "src")
    c.tool("w2", "write", "--follow", feed)
    time.sleep(8)
    return c.count("line") == 100, f"100 lines, counter {c.count('line')}; it said {s.said('w2')!r}"


main(scenario)
