#!/usr/bin/env python3
"""The fleet holds only a named table. Just after one origin of three restarts, it answers the request that `check` makes,
/v1/fleet?current=true, with "critical", while every subscriber is live. --control uses the table `default`."""
import time
from rig import CONTROL, must, note, run


def test(c):
    table = "default" if CONTROL else "users"
    c.start()
    if not CONTROL:
        c.cli("table", "create", table)
    c.publish({"a": {"b": "1"}}, "--at", 0, "--table", table)
    hosts = [c.node(f"s{i}", "subscriber", "--table", table) for i in (1, 2, 3)]
    for h in hosts:
        h.live(table)
    fleet = lambda o: o.get("/v1/fleet?current=true")
    for _ in range(5):
        must("a healthy fleet", lambda: all(fleet(o).get("verdict") == "ok" for o in c.origins))
        time.sleep(5)
        c.o.stop()
        time.sleep(3)
        c.o.start()
        first = must(
            "its first answer",
            lambda: next((x for _ in range(10) if "verdict" in (x := fleet(c.o)) or time.sleep(0.02)), None),
        )
        other = fleet(c.origins[1]).get("verdict")
        note(first["verdict"], first["problems"][:1], "; another origin:", other)
        if (
            any("subscribers are live" in p["text"] for p in first["problems"])
            and other in ("ok", "warning")
            and all(h.status(table)["state"] == "live" for h in hosts)
        ):
            return False, f"expected 503 or a true verdict, got {first['problems'][0]} while all 3 are live"
    return True, "expected 503 or a true verdict, got that after 5 restarts"


run(test)
