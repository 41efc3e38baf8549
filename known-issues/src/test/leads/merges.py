#!/usr/bin/env python3
"""`publish --merge` beside deadlines, odd bytes, erasures, rival merges and reruns. Name cases to run only those."""
import json, sys, time

from rig import DIR, Cluster, background, file, inc, lines, must, note, put, run

FAR, CASES = int(time.time()) + 86400 * 9, []


def rows(c):
    must("a live version", lambda: c.versions()[-1][1] == "live")
    found = map(json.loads, c.cli("export", "--at", c.head(), quiet=True).stdout.encode().splitlines())
    return {json.dumps(row.pop("key")).strip('"'): row for row in found}


def job(c, name, *given):
    c.cli("cut", "--stamp", DIR / name, quiet=True)
    return file(f"{name}/rows.jsonl", lines(given)).parent


def merge(c, *words):
    return c.cli("publish", "--merge", "--wait", *words, ok=False, quiet=True)


@CASES.append
def deadlines(c):
    c.write(*(put(f"u{i}", {"a": "1", "b": "2", "c": "3"}, expires={"c": FAR + 1}) for i in range(3)))
    given = [
        {"key": "u0", "tags": {"a": "9", "b": None}, "expires": FAR},
        {"key": "u1", "expires": FAR, "tags": {"b": None, "a": "9"}},
        {"key": "u2", "tags": {"a": "9", "b": None}, "expires": {"a": FAR}},
    ]
    answer, want = merge(c, job(c, "deadlines", *given)), {
        "tags": {"a": "9", "c": "3"},
        "expires": {"a": FAR, "c": FAR + 1},
    }
    return (
        answer.returncode
        and answer.said
        or [row for key, row in rows(c).items() if key in "u0 u1 u2".split() and row != want]
    )


@CASES.append
def csv_deadlines(c):
    c.write(*(put(f"u{i}", {"a": "1", "b": "2", "c": "3"}) for i in range(3)))
    c.cli("cut", "--stamp", DIR / "csv", quiet=True)
    answer = merge(
        c, file("csv/rows.csv", f"key,a,b,end\nu0,9,,{FAR}\nu1,,,{FAR}\nu2,9,,\n").parent, "--expires-column", "end"
    )
    want = [{"tags": {"a": "9", "c": "3"}, "expires": {"a": FAR}}, {"tags": {"c": "3"}}, {"tags": {"a": "9", "c": "3"}}]
    return answer.returncode and answer.said or (got := [rows(c)[f"u{i}"] for i in range(3)]) != want and got


@CASES.append
def odd_bytes(c):
    keys = ['q"\\', "\u00e9\U0001f600", "a\nb\u2028", {"base64": "/wD+"}, "\x7f\x01", "k" * 1024, "17"]
    tags = [
        {"name": {"base64": "/w=="}, "value": {"base64": "gAA="}},
        {"name": "z", "value": "007"},
        {"name": "e", "value": ""},
    ]
    c.write(*(put(key, tags) for key in keys), put("wide", {f"t{i}": "x" * 60 for i in range(40000)}))
    before, keys = rows(c), keys + ["wide"]
    for name, value in ("set", "1"), ("unset", None):
        if (answer := merge(c, job(c, name, *({"key": key, "tags": {"mine": value}} for key in keys)))).returncode:
            return answer.said
    return [key for key, row in rows(c).items() if before.get(key) != row] or len(before) != len(rows(c))


@CASES.append
def writes_since_the_cut(c):
    c.write(inc("u10", 5, ttl="3s"), inc("u11", 5), inc("only", 5, ttl="3s"))
    folder = job(c, "since", *({"key": key, "tags": {"mine": "1"}} for key in ["u10", "u11", "u12", "u13", "only"]))
    c.write(inc("u11"), {"op": "erase", "key": "u12"}, {"op": "delete", "key": "u13"})
    time.sleep(4.5)
    c.write(inc("u10"))
    merge(c, folder)
    got = [rows(c).get(key, {}).get("tags") for key in ["u10", "u11", "u12", "u13", "only"]]
    return (
        got != [{"a": "10", "n": "1", "mine": "1"}, {"a": "11", "n": "6", "mine": "1"}, None, None, {"mine": "1"}]
        and got
    )


def rivals(c, name, stamp):
    """Each that succeeds must keep its tag."""
    wrong = []
    for turn in range(3):
        done, tags = {}, [f"{name}{turn}{side}" for side in "ab"]
        folders = [job(c, tag, {"key": "u20", "tags": {tag: "1"}}) for tag in tags]
        go = lambda tag, words: done.update({tag: merge(c, *words).returncode})
        for thread in [background(go, tag, stamp(folder)) for tag, folder in zip(tags, folders)]:
            thread.join()
        note(done)
        wrong += [tag for tag in tags if not done[tag] and tag not in rows(c)["u20"]["tags"]]
        for folder in folders:
            c.cli("cut", "release", "--stamp", folder, quiet=True)
    return wrong


@CASES.append
def rivals_with_cuts(c):
    return rivals(c, "cut", lambda folder: [folder])


@CASES.append
def rivals_with_typed_positions(c):
    return rivals(c, "typed", lambda folder: [folder / "rows.jsonl", "--at", c.head()])


@CASES.append
def rerun(c):
    """It is run again after nothing, a write, another team's merge, and an erasure."""
    folder, wrong = job(c, "rerun", *({"key": key, "tags": {"mine": "1"}} for key in ["u30", "u31"])), []
    for number, between in enumerate(
        [
            int,
            int,
            lambda: merge(c, job(c, "other", {"key": "u30", "tags": {"theirs": "1"}})),
            lambda: c.write(inc("u30")),
            lambda: c.write({"op": "erase", "key": "u31"}),
        ]
    ):
        between()
        answer = merge(c, folder, "--id", "scores")
        wrong += [(number, answer.said[-250:])] * bool(answer.returncode)
    return wrong


def scenario():
    c, wrong = Cluster("o", 1).wait(), {}
    c.publish({f"u{i}": {"a": str(i)} for i in range(30000)}, at=0)
    for case in [case for case in CASES if case.__name__ in sys.argv] or CASES:
        note(case.__name__, found := case(c) or "held")
        wrong |= {case.__name__: found} if found != "held" else {}
    return not wrong, f"expected every merge to set just its tags, got {list(wrong)}"


run(scenario)
