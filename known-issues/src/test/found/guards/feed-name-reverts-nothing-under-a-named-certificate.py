"""A file is followed with a certificate that has a name. The feed's name, which `sources` and the follower show, blocks it. It must revert it too
(history.md: "NAME is one that `writers` lists, or a feed's"). The control uses the certificate that is named after its role."""
import re

from rig import CONTROL, DIR, FILL, Cluster, credentials, file, lines, must, put, run, spawn


def scenario():
    credentials("origin", "admin", "write", "etl=write")
    c = Cluster("o", 1).wait()
    c.publish(FILL)
    who = DIR / "pki" / ("write" if CONTROL else "etl")
    follower = spawn(
        "follower",
        "write",
        "--follow",
        file("in/feed.jsonl", lines([put("u1", {"a": "bad"})])),
        "--origin",
        c.urls,
        "--credentials",
        who,
    )
    must("the line", lambda: c.o.row("u1") == {"a": "bad"})
    feed = must("the feed's name", lambda: re.search(r"feed\.jsonl@\w+", follower.said())).group()
    c.cli("writers", "block", feed)
    r = c.cli("revert", "--writer", feed, "--since", "5m", "--wait", ok=False)
    row = c.o.row("u1")
    return row == FILL["u1"], f"expected {FILL['u1']}, got exit {r.returncode} and {row}"


run(scenario)
