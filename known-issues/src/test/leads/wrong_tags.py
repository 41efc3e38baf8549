#!/usr/bin/env python3
"""Follows the runbook's "The tags look wrong" under load, through a killed leader. A source spoils scores, counters and
rows, beside an hourly build, an erasure and a good writer. Hosts, a slice and a standby must end as if it had never written.

    wrong_tags.py [--placed] [--restart]      --restart: all origins are killed before the revert
"""
import itertools, json, random, sys, time

from rig import DIR, Cluster, background, file, inc, note, put, run, spawn, table, until

PLACED, ROWS, failures = "--placed" in sys.argv, 3000, []


def expect(what, got, wanted):
    note(
        "ok   " if got == wanted else "WRONG",
        what,
        "" if got == wanted else f"{str(got)[:600]}, not {str(wanted)[:600]}",
    )
    failures.extend([what] * (got != wanted))


def scenario():
    c, standby, dice, going = Cluster("o", 3).wait(), Cluster("s").wait(), random.Random(1), [True]
    for server in [c.node(f"t{i}", "table-server") for i in range(3 * PLACED)]:
        server.wait()
    c.create("t", *["--placed"] * PLACED)
    standby.create("t", "--await-restore")
    c.extra = ["--table", "t"]
    rows = {f"u{i}": {"score": str(i), "n": "0", "mail": f"secret{i}"} for i in range(ROWS)}
    c.publish(rows, name="t", at=0)
    hosts = [c.node("whole", "subscriber", "--table", "t"), c.node("half", "subscriber", "--table", "t:0/2")]
    follow = spawn("follow", "follow", "--from", c.urls, "--reload", *c.extra, "--origin", standby.urls)

    def good():
        for seq in itertools.takewhile(lambda _: going, itertools.count(1)):
            keys = [f"u{dice.randrange(10, ROWS)}" for _ in range(20)]
            assert c.send({"writer": "good", "seq": seq, "changes": [inc(key) for key in keys]}, "t", 120)[0] == 200
            for key in keys:
                rows[key]["n"] = str(int(rows[key]["n"]) + 1)
            time.sleep(0.05)

    offsets = itertools.count()

    def bad(changes):
        changes = [change | {"offset": next(offsets)} for change in changes]
        body = {
            "source": "etl-0",
            "after": changes[0]["offset"] - 1,
            "through": changes[-1]["offset"],
            "changes": changes,
        }
        assert c.send(body, "t")[0] == 200

    def score(i, value):
        return {"op": "set_tags", "key": f"u{i}", "tags": {"score": value}}

    def tell(*words):
        return c.cli(*words, ok=False, quiet=True).said

    writer = background(good)
    [host.wait() for host in hosts]
    c.cli("cut", "--stamp", DIR / "night", quiet=True)
    c.cli("export", "--stamp", DIR / "night", "--output", DIR / "night/rows.jsonl", quiet=True)
    time.sleep(2)
    before = int(time.time())
    time.sleep(2)
    bad([score(i, "wrong") for i in range(0, ROWS, 2)] + [inc(f"u{i}", 1000) for i in range(1, ROWS, 4)])
    bad(
        [{"op": "delete", "key": f"u{i}"} for i in range(3, ROWS, 8)] + [put(f"junk{i}", {"a": "1"}) for i in range(50)]
    )
    c.write({"op": "erase", "key": "u2"}, {"op": "erase", "key": "u4"}, {"op": "unerase", "key": "u4"}, table="t")
    del rows["u2"], rows["u4"]
    c.cli("cut", "--stamp", DIR / "hour", quiet=True)
    rows["u6"]["score"] = "hourly"
    file("hour/rows.jsonl", table({"u6": rows["u6"]}))
    c.cli("publish", DIR / "hour", "--changed-only", "--wait", quiet=True)
    bad([score(8, "worse"), inc("u10", 5)])
    for origin in c.origins if "--restart" in sys.argv else [c.leader()]:
        origin.kill()
        origin.start()
    c.wait()

    note(history := tell("history", "u8"))
    expect("history names the writer", "etl-0" in history and "worse" in history, True)
    shown = [tell(*words) for key in ("u2", "u4") for words in (["history", key], ["get", key, "--at-time", before])]
    shown += [
        tell("diff", 1, 2),
        tell("export", "--at-time", before),
        tell("revert", "--writer", "etl-0", "--since", before, "--dry-run"),
    ]
    note(shown[-1])
    expect(
        "no erased row shows",
        [text[:200] for text in shown if '"secret2"' in text or '"secret4"' in text or "secret2\n" in text],
        [],
    )
    expect("the past has the others", '"secret6"' in shown[-2], True)
    c.cli("writers", "block", "etl-0", quiet=True)
    done = c.cli("revert", "--writer", "etl-0", "--since", before, "--wait", ok=False)
    expect("it leaves only the build's tag", (done.returncode, "NOT MENDED: 1 rows" in done.said), (1, True))
    expect("and goes live", "2 of 2 subscribers serve it" in done.said, True)
    nightly = ["publish", DIR / "night", "--dry-run"]
    expect("a job from before the bad changes needs no flag", c.cli(*nightly, ok=False).returncode, 0)
    going.clear()
    writer.join()

    def wrong(node, part):
        got = {row["key"]: row["tags"] for row in map(json.loads, node.call("/v1/dump", table="t")[1].splitlines()[1:])}
        keys = got.keys() if part else got.keys() | rows.keys()
        return (
            [(key, got.get(key), rows.get(key)) for key in keys if got.get(key) != rows.get(key)] if got else "no rows"
        )

    hosts += [
        c.node("late", "subscriber", "--table", "t").wait(),
        standby.node("copy", "subscriber", "--table", "t").wait(),
    ]
    for host in hosts:
        until(lambda: not wrong(host, host.name == "half"), 30, 1)
        expect(host.name + " is mended", wrong(host, host.name == "half"), [])
    expect("the standby still follows", follow.poll() and follow.said()[-300:], None)
    c.cli("rollback", "--wait", quiet=True)
    expect("a rollback undoes the revert", hosts[0].row("u8", "t")["score"], "worse")
    return not failures, f"expected every case to hold, and these did not: {failures}"


run(scenario)
