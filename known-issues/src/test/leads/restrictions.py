#!/usr/bin/env python3
"""Blocks, freezes and limits of size against the other features. Each case is a function, and all run unless named.

    restrictions.py [CASE ...] [--placed]
"""
import itertools, json, random, signal, sys, time

from rig import DIR, FILL, Cluster, background, file, inc, js, lines, must, noise, note, put, run, spawn, until

PLACED, failures = "--placed" in sys.argv, []


def expect(what, got, wanted):
    note("ok   " if got == wanted else "WRONG", what, "" if got == wanted else f"{got}, not {wanted}")
    failures.extend([what] * (got != wanted))


def cluster(name, origins=1, *flags):
    c = Cluster(name, origins).wait()
    c.servers = [c.node(f"{name}-t{i}", "table-server") for i in range(3 * PLACED)]
    for server in c.servers:
        server.wait()
    c.create("t", *flags, *["--placed"] * PLACED)
    c.extra = ["--table", "t"]
    return c


def once(c, *changes, writer=None):
    """The status and error of a write's first definite answer."""
    body = {"writer": writer or f"w{time.monotonic_ns()}", "seq": 1, "changes": changes}
    code, text = must(
        "an answer", lambda: (r := c.o.call("/v1/changes", body, table="t"))[0] not in (0, 429, 503) and r
    )
    return js(text).get("error", code)


def table(c, *words):
    extra, c.extra = c.extra, []
    said = c.cli("table", words[0], "t", *words[1:], quiet=True).said
    c.extra = extra
    return said


def kinds(c):
    return sorted((r["kind"], r["writer"], r["reason"]) for r in c.o.get("/v1/restrictions", "t")["restrictions"])


def fence():
    """Senders count up while they are stopped and let go, and leaders die. Nothing is lost, doubled or slips in."""
    c, dice, going, sent, stops = cluster("f", 3, "--no-builds"), random.Random(1), [True], {}, []
    followed = file("followed.jsonl", "")
    follower = spawn("follower", "write", "--follow", followed, "--name", "tail", "--table", "t", "--origin", c.urls)

    def post(path, body=None, method="POST"):
        ask = lambda: dice.choice(c.origins).call(path, body, t=3, table="t", method=method)
        code, text = must(
            path, lambda: ((r := ask())[0] in (200, 428) or js(r[1]).get("error") == "wrong_offset") and r
        )
        return post(f"{path}&ticket={js(text)['ticket']}", body, method) if code == 428 else js(text)

    def send(name):
        for n in itertools.takewhile(lambda _: going, itertools.count(1)):
            if name == "tail":
                with followed.open("a") as out:
                    out.write(lines([inc(name), {"op": "erase", "key": f"gone{n}"}]))
                time.sleep(0.02)
            elif name == "named":
                post("/v1/changes", {"writer": name, "seq": n, "changes": [inc(name)]})
            else:
                post(
                    "/v1/changes",
                    {"source": name, "after": n - 2, "through": n - 1, "changes": [inc(name, offset=n - 1)]},
                )
            sent[name] = n

    senders = [background(send, name) for name in ("tail", "named", "source")]
    must("the senders", lambda: len(sent) == 3 and c.o.row("tail", "t"))
    for turn, name in enumerate(["tail", "named", "source", None, None, "tail"]):
        query = f"/v1/restrictions?kind=writer&writer={name}" if name else "/v1/restrictions?kind=writes"
        since = post(query)["position"]
        if turn % 2:
            (leader := c.leader()).kill()
            leader.start().wait()
        time.sleep(2)
        stops.append((name, since, post("/v1/read", {"keys": ["x"]})["position"]))
        post(query, method="DELETE")
        time.sleep(1)
    going.clear()
    [sender.join() for sender in senders]
    counts = lambda: {name: int(c.o.row(name, "t")["n"]) for name in sent}
    until(lambda: counts() == sent, 30)
    expect("each is saved once", (counts(), follower.poll()), (sent, None))
    log = [json.loads(line) for line in c.cli("log", "--after", 0, "--positions", quiet=True).stdout.splitlines()]
    stopped = lambda name, change: change["writer"] == name if name else change["op"] != "erase"
    expect("none slips in", [x for n, a, b in stops for x in log if a < x["position"] <= b and stopped(n, x)][:3], [])


def limit():
    c = cluster("l", 1)
    c.publish({**FILL, "spend": {"n": "5"}, "cap": {"n": "9"}}, name="t", at=0)
    c.publish({**FILL, "spend": {"n": "5"}, "cap": {"n": "9"}, "v": {"is": "2"}}, name="t", at=0)
    host = c.node("l-host", "subscriber", "--table", "t").wait()
    table(c, "limit", "--max-size", "20MB")

    def flood(name):
        for n in itertools.count():
            if once(c, *(put(f"{name}-{n}-{i}", {"a": noise((name, n, i), 1000)}) for i in range(200))) != 200:
                return

    [thread.join(120) for thread in [background(flood, name) for name in "abcd"]]
    time.sleep(3)
    note("the host takes", host.status("t").get("memory_bytes"), "for", host.status("t").get("rows"), "rows")
    table(c, "limit", "--max-size", "10MB")
    expect("a new row", once(c, put("new", {"a": "1"})), "table_full")
    expect("an increment by 1", once(c, inc("cap")), 200)
    expect("an increment by 2,500", once(c, inc("spend", 2500)), 200)
    expect("an overwrite", once(c, put("u1", {"a": "x"})), 200)
    expect("an erasure", once(c, {"op": "erase", "key": "u2"}), 200)
    expect("an unerase", once(c, {"op": "unerase", "key": "u2"}), 200)
    expect("a delete", once(c, {"op": "delete", "key": "u3"}), 200)
    file("hourly/rows.jsonl", lines([{"key": "u4", "deleted": True}]))
    c.cli("cut", "--stamp", DIR / "hourly", quiet=True)
    expect(
        "a build that shrinks it", c.cli("publish", DIR / "hourly", "--changed-only", "--wait", ok=False).returncode, 0
    )
    table(c, "freeze", "--reason", "both")
    expect("a rollback that grows it", c.cli("rollback", "--wait", ok=False).returncode, 0)


def rows_that_fit(name, paused):
    c = cluster(name, 1, "--no-builds")
    table(c, "limit", "--max-size", "8MB")
    writes = [[put(f"{n}-{i}", {"a": noise((n, i), 1000)}) for i in range(200)] for n in range(100)]
    for write in writes[:1] * 50:
        once(c, *write)
    time.sleep(3)
    for server in c.servers[:paused]:
        server.p.send_signal(signal.SIGSTOP)
    saved = sum(200 for _ in itertools.takewhile(lambda write: time.sleep(0.02) or once(c, *write) == 200, writes))
    for node in c.o, *c.servers:
        node.kill()
    return saved


def paused_server():
    """A table server that stands still reports an old size, which must not let more writes in."""
    calm, paused = rows_that_fit("calm", 0), rows_that_fit("paused", 1)
    note(calm, "rows of 1 KB were saved, and beside a paused server", paused)
    expect("it lets no more in", paused <= calm + 200, True)


def recovery():
    c = cluster("r", 1)
    c.publish(FILL, "--writer", "etl", name="t", at=0)
    host = c.node("r-host", "subscriber", "--table", "t").wait()
    c.write(inc("k"), table="t")
    standby = cluster("s", 1, "--await-restore")
    c.cli("writers", "block", "etl", "--reason", "bad", quiet=True)
    table(c, "limit", "--max-size", "1KB")
    table(c, "freeze", "--reason", "why")
    follow = spawn("follow", "follow", "--from", c.urls, "--table", "t", "--origin", standby.urls)
    until(lambda: standby.o.read("k", table="t").get("rows") == [{"n": "1"}] and kinds(standby), 40)
    expect(
        "a new standby of a frozen table",
        (standby.o.read("k", table="t").get("rows"), kinds(standby)),
        ([{"n": "1"}], kinds(c)),
    )
    expect("an erasure", once(c, {"op": "erase", "key": "u1"}), 200)
    expect("which reaches the standby", until(lambda: standby.o.row("u1", "t") is None, 20), True)
    c.cli("backup", "--to", DIR / "origins", quiet=True)
    c.cli("backup", "--to", DIR / "host", "--subscriber", host.url, quiet=True)
    follow.terminate()
    follow.wait()
    standby.cli("sources", "retire", "tidemark.followed", quiet=True)
    expect("after a takeover", (kinds(standby), once(standby, inc("k"))), (kinds(c), "table_frozen"))
    for name in "origins", "host":
        new = cluster("from-" + name, 1, "--await-restore")
        expect(
            "a restore from " + name,
            new.cli("restore", "--from", DIR / name, "--erasures", DIR / "origins", ok=False).returncode,
            0,
        )
        expect(
            "with its rows", (new.o.read("k", "u1", table="t").get("rows"), kinds(new)), ([{"n": "1"}, None], kinds(c))
        )
        table(new, "unfreeze")
        expect("and its block", once(new, inc("k"), writer="etl"), "writer_blocked")
        new.o.kill()


def scenario():
    every = fence, limit, paused_server, recovery
    for case in [case for case in every if case.__name__ in sys.argv] or every:
        case()
    return not failures, f"expected every case to hold, and these did not: {failures}"


run(scenario)
