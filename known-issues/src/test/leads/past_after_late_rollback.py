#!/usr/bin/env python3
"""A bad writer's changes are in the snapshot that the origins rolled forward for a rollback. After that rollback, reads
of the past, an old cut and a revert must still tell them apart. --control writes too little for a roll.
With --aged, the restored version's own time has left the past by the revert."""
import json, sys, time

from rig import CONTROL, DIR, Cluster, file, inc, lines, must, note, put, run

KEYS, AGED = [f"u{i}" for i in range(2000)], "--aged" in sys.argv


def scenario():
    c, wrong = Cluster("o", 1, *["--log-retention", "100s"] * AGED).wait(), []
    servers = [c.node(f"t{i}", "table-server") for i in range(3 * ("--place" in sys.argv))]

    def expect(what, got, *allowed):
        note(what, got)
        wrong.extend([(what, got)] * (got not in allowed))

    def moment():
        time.sleep(1.1)
        now = int(time.time())
        time.sleep(1.1)
        return now

    c.publish({key: {"a": "one", "n": "100"} for key in KEYS}, at=0)
    c.publish({key: {"a": "two", "n": "0"} for key in KEYS}, "--force")
    replaced = time.monotonic()
    age = lambda seconds: time.sleep(max(0, replaced + seconds - time.monotonic()) * AGED)
    if servers:
        c.cli("table", "place", "default")
    for node in c.o, *servers:  # While they have the first version in memory, they roll nothing.
        node.kill()
        node.start()
    c.wait().write(inc("u0"))
    age(60)
    c.cli("cut", "--stamp", DIR / "cut", quiet=True)
    before = moment()
    bad = [inc("u0", 1000), {"op": "set_tags", "key": "u1", "tags": {"a": "junk"}}, {"op": "delete", "key": "u2"}]
    c.cli("write", file("bad.jsonl", lines([*bad, put("u3", {"junk": "1"}), put("new", {})])), "--name", "etl")
    during = moment()
    for _ in range(1 if CONTROL else 15):
        c.write(*[inc(key) for key in KEYS[10:]] * 20)
    if not CONTROL:
        must("the roll", lambda: "rolled to position" in c.o.p.said(), 150, 1)
    c.write(inc("u0"))
    c.cli("rollback", "--wait")
    after = moment()

    def exported(*words):
        found = map(json.loads, c.cli("export", *words, quiet=True).stdout.splitlines())
        return next(row["tags"] for row in found if row["key"] == "u0")

    expect("the cut", exported("--stamp", DIR / "cut"), {"a": "two", "n": "1"})
    expect("before", exported("--at-time", before), {"a": "two", "n": "1"})
    expect("during", exported("--at-time", during), {"a": "two", "n": "1001"})
    expect("after", exported("--at-time", after), {"a": "one", "n": "1102"})
    c.cli("cut", "release", "--stamp", DIR / "cut", quiet=True)
    c.cli("cut", "--stamp", DIR / "hour", quiet=True)
    c.cli("publish", file("hour/rows.jsonl", lines([{"key": "hourly"}])).parent, "--changed-only", "--wait")
    c.cli("cut", "release", "--stamp", DIR / "hour", quiet=True)
    age(135)
    c.cli("versions"), c.cli("history", "u0")
    answer = c.cli("revert", "--writer", "etl", "--since", before, "--wait", ok=False)
    first = {"a": "one", "n": "100"}
    for key, want in {"u0": first | {"n": "102"}, "u1": first, "u2": first, "u3": first, "new": None}.items():
        if not (answer.returncode and f'"{key}"' in answer.said):
            expect(key, c.o.row(key), want)
    return not wrong, f"expected the rows of each time, and the first table without that writer, got {wrong}"


run(scenario)
