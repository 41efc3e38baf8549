#!/usr/bin/env python3
"""`table place` in the middle of everything else. Cuts, hourly edits, erasures, a held rollout and the way back are
from before it, and are used once the origins have dropped their chunks. --control: the table is never placed."""
import itertools, json, shutil, time

from rig import CONTROL, DIR, Cluster, background, file, files_with, inc, js, must, noise, note, put, run, table, until

failures = []


def expect(what, got, wanted):
    note(
        "ok   " if got == wanted else "WRONG",
        what,
        "" if got == wanted else f"{str(got)[:400]}, not {str(wanted)[:400]}",
    )
    failures.extend([what] * (got != wanted))


def scenario():
    c, going, counted = Cluster("o", 3).wait(), [True], [0]
    servers = [c.node(f"t{i}", "table-server") for i in range(3)]
    c.create("fresh")
    rows = {f"u{i}": {"a": noise(i, 400), "mark": "stored-rows"} for i in range(3000)}
    c.publish(rows, at=0)
    hosts = [c.node("whole", "subscriber").wait(), c.node("half", "subscriber", "--table", "default:0/2").wait()]
    c.write(put("text", {"n": "words"}), inc("n"), table="fresh")

    def count():
        for seq in itertools.takewhile(lambda _: going, itertools.count(1)):
            code, answer = c.send({"writer": "counter", "seq": seq, "changes": [inc("count")]}, limit=200)
            failures.extend([answer] * (code != 200))
            counted[0] = seq
            time.sleep(0.1)

    def cut(name):
        c.cli("cut", "--stamp", DIR / name, quiet=True)
        return exported(name)

    def exported(name):
        done = c.cli("export", "--stamp", DIR / name, ok=False, quiet=True)
        return {row["key"]: row["tags"] for row in map(json.loads, done.stdout.splitlines())} or done.said

    def publish(name, built, *flags):
        file(f"{name}/rows.jsonl", table(built))
        return js(c.cli("publish", DIR / name, "--json", *flags, ok=False, quiet=True).stdout)

    def shown(*keys):
        must("the rollout", lambda: c.versions()[0][1] == "live" or c.versions()[-1][1] == "live")
        return [(row or {}).get("a", "-")[:7] for row in must("a read", lambda: c.o.read(*keys).get("rows"))]

    counter = background(count)
    night = cut("night")
    cut("hour")
    publish("hour", {"u1": {"a": "hourly"}}, "--changed-only", "--wait")
    c.write({"op": "erase", "key": "u2"})
    cut("held")
    publish("held", {"u3": {"a": "held"}}, "--changed-only", "--hold")
    c.origins[2].kill()  # It misses the move.
    for name in [] if CONTROL else ["default", "fresh"]:
        c.cli("table", "place", name)
    c.origins[2].start().wait()
    gone = CONTROL or until(lambda: not any(files_with(o.dir / "chunks", "stored-rows") for o in c.origins), 100, 3)
    note("the origins have dropped their chunks:", gone)
    for origin in c.origins:
        origin.kill()
    shutil.rmtree(c.origins[1].dir)
    for origin in c.origins:
        origin.start()
    c.wait()
    servers[0].kill()

    again = exported("night")
    expect("the export of an old cut", again == night or again, True)
    c.cli("rollout", "resume", quiet=True)
    must("the held version", lambda: (3, "live") in c.versions())
    expect("the held version", shown("u1", "u2", "u3"), ["hourly", "-", "held"])
    answer = publish("night", night | {"u4": {"a": "nightly"}}, "--wait")
    expect(
        "a nightly build of that cut",
        (answer.get("message"), shown("u1", "u2", "u3", "u4")),
        (None, ["hourly", "-", "held", "nightly"]),
    )
    done = c.cli("rollback", "--wait", ok=False, quiet=True)
    expect(
        "a rollback",
        (done.returncode and done.said, shown("u1", "u2", "u3", "u4")),
        (0, ["hourly", "-", "held", rows["u4"]["a"][:7]]),
    )
    expect(
        "a check with no version yet",
        c.send({"writer": "w", "seq": 1, "changes": [inc("text")]}, "fresh")[1].get("error"),
        "not_a_number",
    )
    c.publish({"x": {"a": "1"}}, name="fresh", at=0)
    expect("a first version", c.o.read("n", "x", table="fresh").get("rows"), [{"n": "1"}, {"a": "1"}])
    going.clear()
    counter.join()
    late = c.node("late", "subscriber").wait()
    for host in hosts[0], late:
        expect(host.name + " has every increment", until(lambda: host.row("count") == {"n": str(counted[0])}, 20), True)
    expect("no host loaded again", [host.get("/v1/status")["snapshot_loads"] for host in hosts], [1, 1])
    return not failures, f"expected every case to hold, and these did not: {failures}"


run(scenario)
