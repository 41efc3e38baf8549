#!/usr/bin/env python3
"""A rollback after the origins have rolled the version before forward. On both sides of that roll there are erasures,
windows that end, and increments that do not fit that version. --place moves the table to servers before the rollback."""
import json, sys, time

from rig import Cluster, inc, must, noise, note, put, run, until

ROWS, PLACE = 5000, "--place" in sys.argv


def scenario():
    c = Cluster("o", 3).wait()
    servers = [c.node(f"t{i}", "table-server") for i in range(3 * PLACE)]
    rows = {f"u{i}": {"a": noise(i, 100), "n": "100"} for i in range(ROWS)} | {
        "text": {"n": "abc"},
        "half": {"n": "0.5"},
    }
    c.publish(rows, at=0)
    c.publish({key: {"a": noise(key, 100), "n": "0"} for key in rows}, "--force")
    hosts = [c.node("whole", "subscriber").wait(), c.node("half", "subscriber", "--table", "default:0/2").wait()]

    def count(writes):
        for _ in range(writes):
            c.write(*(inc(f"u{10 + i % (ROWS - 10)}") for i in range(10 * (ROWS - 10))))
        for i in range(10, ROWS):
            rows[f"u{i}"]["n"] = str(int(rows[f"u{i}"]["n"]) + 10 * writes)

    def oddities(first):
        erased, lifted, rewritten = (f"u{first + i}" for i in range(3))
        c.write(*({"op": "erase", "key": key} for key in (erased, lifted, rewritten)), {"op": "unerase", "key": lifted})
        c.write(
            put(rewritten, {"new": "1"}), inc("text", 3), inc("half"), inc("brief", ttl="1s"), inc("window", ttl="1h")
        )
        del rows[erased], rows[lifted]
        rows[rewritten] = {"new": "1"}

    def restart():
        for origin in c.origins:
            origin.kill()
            origin.start().wait()

    restart()  # While the origins have that version in memory, they roll nothing.
    oddities(0)
    count(22)
    must("the roll", lambda: any("rolled to position" in origin.p.said() for origin in c.origins), 150, 1)
    note("rolled")
    oddities(3)
    count(1)
    rows.update(text={"n": "abc+6"}, half={"n": "2.5"}, window={"n": "2"})
    restart()
    if servers:
        c.cli("table", "place", "default")
    if "--allow-misfits" not in (said := c.cli("rollback", ok=False).said):
        return False, f"expected the rollback to be refused for its misfits, got {said}"
    c.cli("rollback", "--allow-misfits", "--wait")

    def wrong(host):
        got = {row["key"]: row["tags"] for row in map(json.loads, host.call("/v1/dump")[1].splitlines()[1:])}
        keys = got.keys() if host.name == "half" else got.keys() | rows.keys()
        return (
            [(host.name, key, got.get(key), rows.get(key)) for key in keys if got.get(key) != rows.get(key)][:3]
            if got
            else [host.name]
        )

    hosts.append(c.node("late", "subscriber").wait())
    time.sleep(2)
    until(lambda: not any(map(wrong, hosts)), 20)
    return (
        not any(map(wrong, hosts)),
        f"expected the first table with every change, got these differences: {[*map(wrong, hosts)]}",
    )


run(scenario)
