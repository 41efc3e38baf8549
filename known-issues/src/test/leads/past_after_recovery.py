#!/usr/bin/env python3
"""`revert` and `--at-time` on a table that takes no builds: with a standby, after that takes over, and after a restore."""
import time

from rig import DIR, FILL, Cluster, inc, js, note, put, run, spawn, until

failures = []


def expect(what, got, wanted):
    note("ok   " if got == wanted else "WRONG", what, "" if got == wanted else f"{str(got)[:400]}, not {wanted}")
    failures.extend([what] * (got != wanted))


def cluster(name, *flags):
    c = Cluster(name).wait()
    c.create("t", "--no-builds", *flags)
    c.extra = ["--table", "t"]
    return c


def spoil_and_revert(c, when):
    time.sleep(2)
    before, writer = int(time.time()), "bad-" + when
    time.sleep(2)
    assert c.send({"writer": writer, "seq": 1, "changes": [inc(when, 1000)]}, "t")[0] == 200
    c.write(inc(when), table="t")
    time.sleep(1)
    then = js(c.o.call(f"/v1/history/read?at_time={before}", {"keys": [when]}, table="t")[1])
    expect(f"the row before, {when}", then.get("tags", then), None)
    c.cli("revert", "--writer", writer, "--since", before, "--wait", ok=False)
    expect(f"a revert, {when}", until(lambda: c.o.row(when, "t") == {"n": "1"}, 5) or c.o.row(when, "t"), True)


def scenario():
    c, standby, restored = cluster("o"), cluster("s", "--await-restore"), cluster("r", "--await-restore")
    c.write(*(put(key, tags) for key, tags in FILL.items()), table="t")
    follow = spawn("follow", "follow", "--from", c.urls, "--reload", "--table", "t", "--origin", standby.urls)
    spoil_and_revert(c, "plainly")
    expect(
        "it reaches the standby",
        until(lambda: standby.o.read("plainly", table="t").get("rows") == [{"n": "1"}], 30) or follow.said(),
        True,
    )
    c.cli("backup", "--to", DIR / "backup", quiet=True)
    follow.terminate()
    follow.wait()
    standby.cli("sources", "retire", "tidemark.followed", quiet=True)
    spoil_and_revert(standby, "taken-over")
    restored.cli("restore", "--from", DIR / "backup", quiet=True)
    spoil_and_revert(restored, "restored")
    return not failures, f"expected every case to hold, and these did not: {failures}"


run(scenario)
