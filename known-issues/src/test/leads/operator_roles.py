#!/usr/bin/env python3
"""Over TLS, with a placed table: a certificate names its writer, a block binds it, and each new command needs its role."""
import itertools, subprocess, time

from rig import DIR, ENV, FILL, TM, Cluster, Node, file, inc, lines, must, note, run, table

failures = []


def scenario():
    names = ["etl=write+publish", "other=read:spend+publish:spend"]
    for more in [], names:
        subprocess.run([TM, "credentials", "--out", DIR / "pki", *more], check=True, env=ENV, capture_output=True)
    c = Cluster("o", 1, "--credentials", DIR / "pki/origin", start=False)
    c.o.url = c.o.url.replace("http", "https")
    c.o.start()
    for i in range(3):
        Node(c, f"t{i}", "table-server", "--credentials", DIR / "pki/table-server").start()

    def ask(who, *words, **how):
        return c.cli(*words, "--credentials", DIR / "pki" / who, ok=False, quiet=True, **how)

    def expect(what, done, passes, word=""):
        held = (done.returncode == 0) == passes and word in done.said
        note("ok   " if held else "WRONG", what, "" if held else done.said[:300])
        failures.extend([what] * (not held))

    must("the servers", lambda: ask("admin", "table", "place", "default").returncode == 0)
    halves = [file(f"build/part-{i}.jsonl", table(dict(itertools.islice(FILL.items(), i, None, 2)))) for i in (0, 1)]
    expect("a first build", ask("etl", "publish", *halves, "--at", 0, "--wait"), True)
    time.sleep(2)
    before = int(time.time())
    time.sleep(1)
    expect("a write under another name", ask("etl", "write", "--name", "alias", stdin=lines([inc("u1", 1000)])), True)
    expect("the certificate names it", ask("read", "history", "u1"), True, "etl")
    expect("a block", ask("admin", "writers", "block", "etl"), True)
    expect("binds its writes", ask("etl", "write", "--name", "alias2", stdin=lines([inc("u1")])), False, "blocked")
    expect("and its builds", ask("etl", "publish", *halves, "--at", 0, "--writer", "alias"), False, "blocked")
    revert = ["revert", "--writer", "etl", "--since", before]
    needs = [
        (["history", "u1"], ["monitor", "write", "other"], "read"),
        (["get", "u1", "--at-time", before], ["monitor", "write", "other"], "read"),
        (["export", "--at-time", before], ["read", "other"], "publish"),
        (["diff", 1, 1], ["read", "other"], "publish"),
        (["writers", "unblock", "etl"], ["etl"], "admin"),
        (["table", "limit", "default", "--max-size", "1GB"], ["etl"], "admin"),
        (["table", "freeze", "default", "--reason", "test"], ["etl"], "admin"),
        (revert, ["etl", "publish"], "admin"),
    ]
    for words, refused, allowed in needs:
        for who in [*refused, allowed]:
            expect(f"{words[:2]} as {who}", ask(who, *words), who == allowed)
    expect(
        "the row is mended",
        must("the revert", lambda: "1000" not in (done := ask("read", "get", "u1")).said and done),
        True,
    )
    return not failures, f"expected every case to hold, and these did not: {failures}"


run(scenario)
