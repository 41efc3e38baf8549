#!/usr/bin/env python3
"""A table was created after the last backup. All origins lose their disks, and the operator restores that backup and adopts,
as `restore --help` says. Every subscriber is now cut off from that table for good, yet `check` says OK and lists them all as live.
--control takes the backup after the table was created."""
import time
from rig import CONTROL, must, note, put, run, until


def test(c):
    c.start()
    c.publish({"user-1": {"a": "1"}}, "--at", 0)
    backup = lambda: c.cli("backup", "--all-tables", "--to", c.dir / "nightly")
    if not CONTROL:
        backup()
    c.cli("table", "create", "campaigns", "--no-builds")
    head = c.write(put("campaign:42", state="on"), table="campaigns")
    if CONTROL:
        backup()
    c.node("r1", "relay")
    hosts = [c.node(f"s{i}", "subscriber", "--table", "default,campaigns") for i in (1, 2)]
    for h in hosts:
        h.live()
        h.live("campaigns", head)
    c.disaster()
    c.cli("restore", "--from", c.dir / "nightly")
    must("the hosts to report", lambda: c.o.get("/v1/adopt").get("subscribers") == 2)
    if c.cli("adopt", "--all-tables", ok=False).returncode == 0:
        for h in hosts:
            h.live()
    time.sleep(20)
    passed = until(lambda: c.cli("check", ok=False).returncode == 0, 30, 3)
    c.cli("status", ok=False)
    states = [(x["state"], x["staleness_ms"]) for x in (h.status("campaigns") for h in hosts)]
    note(hosts[0].status("campaigns")["reason"])
    return (
        not passed or all(s == "live" for s, _ in states),
        f"expected check to pass only if every subscriber is live, got {'OK' if passed else 'a warning'} with campaigns at (state, staleness in ms) {states}",
    )


run(test)
