"""Random stories of a warehouse job that only copies, with merges, feeds, direct writers, reverts and rollbacks. SEED SECONDS [--placed] [--ttl] [--old]"""
import itertools, json, random, sys, time
from rig import DIR, OLD, RELEASE, TM, Cluster, file, js, lines, must, note, run
from placed import await_idle, rows_of, servers

R = random.Random(int(sys.argv[1]))
SECS = int(sys.argv[2])
has = lambda f: "--" + f in sys.argv
HOT = [f"u{i}" for i in range(8)]
T = "users"
uniq = itertools.count(1)
LOG = []
odd = []
FAR = int(time.time()) + 90000
SRC = ["p-0", "p-1", "x-0"]


def apply(t, c):
    k, op = c["key"], c["op"]
    d = c.get("expires")
    if op == "put":
        t[k] = {n: (v, d) for n, v in c["tags"].items()}
    elif op == "delete":
        t.pop(k, None)
    elif op == "set_tags":
        t.setdefault(k, {}).update({n: (v, d) for n, v in c["tags"].items()})
    elif op == "remove_tags":
        for n in c["names"]:
            t.get(k, {}).pop(n, None)
    else:
        r = t.setdefault(k, {})
        v, d = r.get("n", (0, d))
        r["n"] = (str(int(v) + c["by"]), d)


BASE = {f"u{i}": {"a": "0", "z": str(i)} for i in range(200)}


def fold(keep):
    t = {k: {n: (v, None) for n, v in r.items()} for k, r in BASE.items()}
    for p, w, o, c in LOG:
        if keep(p, w, o):
            apply(t, c)
    return t


def scenario():
    if has("old"):
        RELEASE["now"] = OLD
    c = Cluster("o", 1).wait()
    ts = []
    if has("placed"):
        ts = servers(c, 3)
        await_idle(c, 3)
    c.create(T, *["--placed"] * has("placed"))
    c.publish(BASE, name=T, at=0)
    c.extra = ["--table", T]
    at = {}

    def write(w, x):
        o = at[w] = at.get(w, -1) + 1
        code, out = c.send(
            {"source": w, "after": o - 1, "through": o, "changes": [{**x, "offset": o}]}
            if w in SRC
            else {"writer": w, "seq": o + 1, "changes": [x]},
            T,
        )
        assert code == 200, out
        LOG.append((out["last"], w, o, x))
        note(w, o, "at", out["last"], json.dumps(x))

    def change(w):
        k, x = R.choice(HOT[int(w[-1]) :: 2] if w[0] == "p" else HOT), R.random()
        val = f"{w}.{next(uniq)}"
        e = {"expires": FAR + next(uniq)} if has("ttl") and R.random() < 0.7 else {}
        if x < 0.4:
            return {"op": "set_tags", "key": k, "tags": {R.choice("ab"): val}, **e}
        if x < 0.8:
            return {"op": "increment", "key": k, "name": "n", "by": R.randrange(1, 9), **e}
        if x < 0.88:
            return {"op": "remove_tags", "key": k, "names": [R.choice("abn")]}
        if x < 0.95:
            return {"op": "put", "key": k, "tags": {"a": val, "z": val}}
        return {"op": "delete", "key": k}

    for w in SRC:
        write(w, change(w))
    V = {1: (set(), set(), dict.fromkeys(SRC, 0))}
    live = 1
    marks = {}
    n = itertools.count()
    newest = lambda: max(v["version"] for v in c.o.get("/v1/versions", T)["versions"])

    def table():
        text = must(
            "export",
            lambda: (r := c.o.call(f"/v1/export?at={c.o.get('/v1/chain?at=0', T)['head']}", table=T, t=60))[0] == 200
            and r[1].decode(),
        )
        return {k: {n: (v, (e or {}).get(n)) for n, v in t.items()} for k, (t, e) in rows_of(text).items()}

    def diffs():
        want, got = fold(lambda p, w, o: p not in V[live][0]), table()
        return {
            k: (want.get(k), got.get(k))
            for k in BASE
            if want.get(k, {}) != {n: v for n, v in got.get(k, {}).items() if n != "score"}
        }

    def heal(d):
        for k in d:
            write(f"p-{int(k[1:]) % 2}", {"op": "put", "key": k, "tags": {"a": "healed"}})

    def flag(*what):
        note("ODD" if RELEASE["now"] == TM else "old", *what)
        odd.extend([what[0]] * (RELEASE["now"] == TM))

    def check(what, skip=()):
        d = diffs()
        if set(d) - set(skip):
            flag(what, d)
        heal(d)

    t0 = time.time()
    while time.time() < t0 + SECS and len(odd) < 3:
        if RELEASE["now"] == OLD and time.time() > t0 + SECS * 0.3:
            RELEASE["now"] = TM
            note("UPGRADE")
            for x in c.origins + ts:
                x.stop()
                x.start().wait()
        for _ in range(R.randrange(5)):
            w = R.choice(SRC * 2 + ["etl", "good"])
            if w in ("etl", "x-0", "p-1") and w not in marks and (w == "etl" or R.random() < 0.5):
                time.sleep(1.1)
                marks[w] = int(time.time()), LOG[-1][0]
            write(w, change(w))
        x = R.random()
        void, unasked, before = V[live]
        if x < 0.4:
            ends = {s: max(before[s], at[s] + 1 - R.randrange(4)) for s in SRC}
            f = DIR / f"b{next(n)}"
            rows = fold(lambda p, w, o: w in SRC and o < ends[w] and p not in void)
            note("night", ends)
            file(
                f / "rows.jsonl",
                lines(
                    {
                        "key": k,
                        "tags": {n: v[0] for n, v in r.items()},
                        "expires": {n: v[1] for n, v in r.items() if v[1]},
                    }
                    for k, r in rows.items()
                ),
            )
            file(f / "_stamp.json", json.dumps({"next_offsets": ends, "rows": len(rows), "expired_by": 0}))
            asked = {u for u in unasked if any(p in u and w in SRC and o < ends[w] for p, w, o, _ in LOG)}
            r = c.cli("publish", f, "--wait", ok=False)
            if bool(asked) != ("--force=reverted" in r.said):
                flag("asked", asked, r.said[-200:])
            if "--force=reverted" in r.said:
                r = c.cli("publish", f, "--wait", "--force=reverted", ok=False)
            if r.returncode:
                flag("refused", r.said)
            else:
                live = newest()
                V[live] = void, unasked - asked, ends
                check("night")
        elif x < 0.6:
            f = DIR / f"b{next(n)}"
            c.cli("cut", "--stamp", f, quiet=True)
            note(
                "merge",
                file(f / "rows.jsonl", lines({"key": k, "tags": {"score": str(next(uniq))}} for k in R.sample(HOT, 3)))
                .read_text()
                .replace("\n", " "),
            )
            c.cli("publish", f, "--merge", "--wait", quiet=True)
            c.o.call("/v1/cuts/" + json.loads((f / "_stamp.json").read_text())["cut"], table=T, method="DELETE")
            V[newest()] = V[live]
            live = newest()
            note("version", live)
            check("merge")
        elif x < 0.92 and marks:
            w = R.choice(list(marks))
            since, after = marks.pop(w)
            own = frozenset(p for p, who, _, _ in LOG if who == w and p > after)
            over = R.random() < 0.4
            r = c.cli(
                "revert",
                "--writer",
                w,
                "--since",
                since,
                "--wait",
                "--json",
                *["--over-builds"] * over,
                ok=False,
                quiet=True,
            )
            rep = js(r.stdout).get("revert", {})
            note("revert", w, sorted(own), over, r.returncode, rep or r.said)
            if newest() != live:
                live = newest()
                V[live] = void | own, unasked | {own}, before
            check("revert", [] if over else [s["key"].strip('"') for s in rep.get("contested_samples", [])])
        elif x >= 0.92 and live > 1:
            to = R.choice([v for v in V if v < live][-4:])
            r = c.cli("rollback", "--to", to, "--wait", ok=False)
            if r.returncode and "undo-reverts" in r.said:
                r = c.cli("rollback", "--to", to, "--wait", "--undo-reverts", ok=False)
            if r.returncode:
                flag("rollback refused", r.said)
            else:
                live = newest()
                V[live] = V[to]
                check("rollback")
    return not odd, f"{live} versions, odd: {odd}"


run(scenario)
