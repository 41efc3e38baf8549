#!/usr/bin/env python3
"""Both sources of a feed send wrong tags. One of them then goes away, and is retired as the manual asks. The operator reverts the feed.
Each row that the feed spoiled must be mended or named. --control: no source is retired."""
from pastlib import Feed, revert, second, start, tags
from rig import CONTROL, run


def main():
    c = start({"ann": {"a": "good"}, "bob": {"a": "good"}})
    feed = Feed(c, "tags")
    since = second()
    if [feed.send(0, tags("ann", a="bad")), feed.send(1, tags("bob", a="bad"))] != [200, 200]:
        raise RuntimeError("the feed's records were refused")
    if not CONTROL:
        c.cli("sources", "retire", "tags-1")
    r = revert(c, "tags", since)
    left = [user for user in ("ann", "bob") if c.o.row(user) != {"a": "good"} and not r.names(user)]
    held = not left or r.returncode != 0 or "tags-1" in r.said
    return (
        held,
        f"expected both rows to be mended or named, got {left} still wrong and unnamed, and exit code {r.returncode}",
    )


run(main)
