"""Random stories of nights, hourly builds, merges, reverts and rollbacks under load, against a model. SEED SECONDS [--placed] [--old] [--three] [--faults] [--big]"""
import itertools, json, random, sys, threading, time
from rig import DIR, OLD, RELEASE, TM, Cluster, background, file, js, lines, must, note, run
from placed import await_idle, rows_of, servers

R = random.Random(int(sys.argv[1]))
SECS = int(sys.argv[2])
has = lambda f: "--" + f in sys.argv
HOT = [f"u{i}" for i in range(10)]
NAMES = ["a", "b", "c"]
T = "users"
N = 3000 if has("big") else 200
uniq = itertools.count(1)
LOG = []
lock = threading.RLock()
odd = []


def apply(t, c):
    k, op = c["key"], c["op"]
    if op == "put":
        t[k] = dict(c["tags"])
    elif op == "delete":
        t.pop(k, None)
    elif op == "set_tags":
        t.setdefault(k, {}).update(c["tags"])
    elif op == "remove_tags":
        for n in c["names"]:
            t.get(k, {}).pop(n, None)
    else:
        r = t.setdefault(k, {})
        r[c["name"]] = str(int(r.get(c["name"], 0)) + c["by"])


BASE = {f"u{i}": {"a": "0", "b": "0", "n": "100", "z": str(i)} for i in range(N)}


def model(v, at=1 << 60):
    t = {k: dict(r) for k, r in BASE.items()}
    ev = [(p, 0, i, c) for i, (p, w, c) in enumerate(LOG) if p not in v["void"] and p <= at] + [
        (p, 1, i, c) for i, (p, c) in enumerate(v["edits"])
    ]
    for e in sorted(ev, key=lambda e: e[:3]):
        apply(t, e[3])
    return t


RAW = {}


def plain(row):
    return row and {n: v for n, v in row.items() if n[0] != "e"}


def text(f, k, tags):
    old = json.loads(RAW[f].get(k, '{"tags": {}}'))
    if k in RAW[f] and plain(old["tags"]) == tags:
        return RAW[f][k]
    return json.dumps({**old, "key": k, "tags": {**{n: v for n, v in old["tags"].items() if n[0] == "e"}, **tags}})


def scenario():
    if has("old"):
        RELEASE["now"] = OLD
    c = Cluster("o", 3 if has("three") else 1).wait()
    ts = []
    if has("placed"):
        ts = servers(c, 3)
        await_idle(c, 3)
    c.create(T, *["--placed"] * has("placed"))
    c.publish(BASE, name=T, at=0)
    c.extra = ["--table", T]
    host = c.node("h", "subscriber", "--table", T).wait()
    seqs = {}

    def write(w, *ch):
        with lock:
            seqs[w] = seqs.get(w, 0) + 1
            code, out = c.send({"writer": w, "seq": seqs[w], "changes": ch}, T, 120)
            assert code == 200, out
            for i, x in enumerate(ch):
                LOG.append((out["last"] - len(ch) + 1 + i, w, x))
            if w != "load":
                note(w, out["last"], json.dumps(ch))

    def load():
        r = random.Random(1)
        while True:
            write(
                "load", *[{"op": "increment", "key": f"u{r.randrange(10, N)}", "name": "n", "by": 1} for _ in range(5)]
            )
            time.sleep(0.1)
            if has("ttl"):
                write(
                    "load",
                    {
                        "op": "set_tags",
                        "key": r.choice(HOT),
                        "tags": {f"e{r.randrange(9)}": "x"},
                        "ttl": f"{r.randrange(1, 9)}s",
                    },
                    *[{"op": "increment", "key": r.choice(HOT), "name": "ec", "by": 1, "ttl": "6s"}] * has("windows"),
                )

    if not has("idle"):
        background(load)

    def change(w):
        k, x = R.choice(HOT), R.random()
        val = f"{w}{next(uniq)}"
        if x < 0.45:
            return {"op": "set_tags", "key": k, "tags": {R.choice(NAMES): val}}
        if x < 0.7:
            return {"op": "increment", "key": k, "name": "n", "by": R.randrange(1, 9)}
        if x < 0.82:
            return {"op": "remove_tags", "key": k, "names": [R.choice(NAMES)]}
        if x < 0.93:
            return {"op": "put", "key": k, "tags": {R.choice(NAMES): val, "z": val}}
        return {"op": "delete", "key": k}

    V = {1: {"edits": [], "void": set(), "anc": [1]}}
    B = {1: {}}
    live = 1
    marks = {}
    night = last = None
    cuts = itertools.count()

    def cut():
        f = DIR / f"b{next(cuts)}"
        c.cli("cut", "--stamp", f, quiet=True)
        p = json.loads((f / "_stamp.json").read_text())["position"]
        name = json.loads((f / "_stamp.json").read_text())["cut"]
        text = must(
            "export",
            lambda: (r := c.o.call(f"/v1/export?at={p}&cut={name}", table=T, t=60))[0] == 200 and r[1].decode(),
        )
        RAW[f] = {json.loads(l)["key"]: l for l in text.splitlines()}
        rows = {k: plain(v[0]) for k, v in rows_of(text).items()}
        note("cut", f.name, p, "version", live)
        return f, p, rows

    def edit(rows, who, n, merge=False):
        out = []
        for k in R.sample(HOT, n):
            x, name = R.random(), R.choice(NAMES)
            if x < 0.12 and (k in rows or merge):
                e = {"op": "delete", "key": k}
            elif x < 0.3 and k in rows and len(rows[k]) > 1 and (merge or name in rows[k]):
                e = {"op": "remove_tags", "key": k, "names": [name]}
            elif x < 0.4:
                e = {"op": "set_tags", "key": k, "tags": {"n": str(1000 * next(uniq))}}
            else:
                e = {"op": "set_tags", "key": k, "tags": {name: f"{who}{next(uniq)}"}}
            apply(rows, e)
            out.append(e)
        note(who, json.dumps(out))
        return out

    def newest():
        return max(
            v["version"]
            for v in must(
                "versions",
                lambda: next(filter(None, (o.get("/v1/versions", T).get("versions") for o in c.origins)), None),
            )
        )

    def add(n, edits=(), void=(), **b):
        V[n] = {
            "edits": V[live]["edits"] + list(edits),
            "void": V[live]["void"] | set(void),
            "anc": V[live]["anc"] + [n],
        }
        B[n] = b
        return n

    def diffs():
        with lock:
            want = model(V[live])
            keys = list(BASE)
            pos = LOG[-1][0] if LOG else 0
            must("the host", lambda: (s := host.status(T)).get("version") == live and s.get("position", -1) >= pos)
            got = sum(
                (must("read", lambda: host.read(*keys[i : i + 500], table=T).get("rows")) for i in range(0, N, 500)), []
            )
        return {k: (plain(want.get(k)), g) for k, g in zip(keys, got) if (plain(want.get(k)) or {}) != (plain(g) or {})}

    def heal(d):
        if d:
            write(
                "heal",
                *[{"op": "put", "key": k, "tags": w} if w else {"op": "delete", "key": k} for k, (w, g) in d.items()],
            )

    def check(what):
        if d := diffs():
            if RELEASE["now"] == TM:
                note("WRONG after", what, d)
                odd.append(what)
            else:
                note("old differs", d)
            heal(d)

    t0 = time.time()
    end = t0 + SECS
    while time.time() < end and len(odd) < 3:
        if RELEASE["now"] == OLD and time.time() > t0 + SECS * 0.4:
            RELEASE["now"] = TM
            note("UPGRADE")
            for n in c.origins + ts + [host]:
                n.stop()
                n.start()
                n.wait()
            check("upgrade")
        for _ in range(R.randrange(3)):
            w = R.choice(["good", "good", "bad1", "bad2"])
            if w != "good" and w not in marks:
                time.sleep(1.1)
                marks[w] = (int(time.time()), LOG[-1][0] if LOG else 0)
            write(w, *[change(w) for _ in range(R.randrange(1, 3))])
        x = R.random()
        if has("faults") and R.random() < 0.1:
            n = R.choice(c.origins + ts + [host])
            note("restart", n.name)
            n.kill()
            if n is host:
                n.dir = DIR / f"h{next(uniq)}"
            n.start().wait()
        if x < 0.35 and not night:
            f, p, rows = cut()
            night = f, p, rows, edit(rows, "N", 4), live
            if last and RELEASE["now"] == TM:
                r = c.cli("log", "--after-stamp", last[0], "--stamp", f, "--positions", ok=False, quiet=True)
                differs = any(q <= last[1] for q in V[last[2]]["void"] ^ V[live]["void"])
                got = [x["position"] for x in map(json.loads, r.stdout.splitlines()) if x["op"] != "sweep"]
                if (
                    bool(r.returncode) != differs
                    or not differs
                    and got != [q for q, _, _ in LOG if last[1] < q <= p and q not in V[live]["void"]]
                ):
                    note("ODD log", differs, r.stderr)
            last = f, p, live
        elif x < 0.35:
            f, p, rows, es, v = night
            night = None
            if R.random() < 0.5:
                for k in list(rows)[10:]:
                    if k not in HOT:
                        e = {
                            "op": "set_tags",
                            "key": k,
                            "tags": {"n": str(int(rows[k]["n"]) // 2 + 7)} if has("decay") else {"y": str(p)},
                        }
                        apply(rows, e)
                        es.append(e)
            file(f / "rows.jsonl", "".join(text(f, k, t) + "\n" for k, t in rows.items()))
            mine, now = V[v]["anc"], V[live]["anc"]
            later = [b for b in now if b not in mine]
            bad = mine[-1] not in now or any(B[b].get("first", 1 << 60) <= p or B[b].get("whole") for b in later)
            r = c.cli("publish", f, "--wait", "--expect-rows", len(rows), ok=False)
            c.o.call("/v1/cuts/" + json.loads((f / "_stamp.json").read_text())["cut"], table=T, method="DELETE")
            if bool(r.returncode) != bad and RELEASE["now"] == TM:
                note("ODD verdict; expected refusal:", bad)
                odd.append("verdict")
            if not r.returncode:
                theirs = [e for b in later for e in B[b].get("es", [])]
                nm = lambda e: set(e.get("tags", e.get("names", [])))
                es = [
                    e
                    for e in es
                    if not any(
                        o["key"] == e["key"] and ("delete" in (o["op"], e["op"]) or nm(o) & nm(e)) for o in theirs
                    )
                ]
                live = add(newest(), [(p, e) for e in es], whole=True)
                check("night")
        elif x < 0.65:
            merge = R.random() < 0.5
            f, p, rows = cut()
            es = edit(rows, "M" if merge else "H", 2, merge)
            if R.random() < 0.4:
                write("good", change("good"))

            def line(e):
                if e["op"] == "delete":
                    return {"key": e["key"], "deleted": True}
                return (
                    {"key": e["key"], "tags": e.get("tags") or {e["names"][0]: None}}
                    if merge
                    else json.loads(text(f, e["key"], rows[e["key"]]))
                )

            file(f / "rows.jsonl", lines(map(line, es)))
            r = c.cli(
                "publish", f, "--wait", *(["--merge"] if merge else ["--changed-only", "--expired-by", 0]), ok=False
            )
            c.o.call("/v1/cuts/" + json.loads((f / "_stamp.json").read_text())["cut"], table=T, method="DELETE")
            if r.returncode:
                note("ODD refusal")
                odd.append("hourly")
            else:
                live = add(newest(), [(p, e) for e in es], es=es)
                check("hourly")
        elif x < 0.87 and marks:
            w = R.choice(list(marks))
            since, after = marks[w]
            if R.random() < 0.6:
                del marks[w]
            void = [p for p, who, _ in LOG if who == w and p > after]
            r = c.cli("revert", "--writer", w, "--since", since, "--wait", "--json", ok=False, quiet=True)
            note("revert", w, after, r.returncode, " ".join(r.said.split()))
            if (n := newest()) != live:
                live = add(n, void=void, first=min(void))
            elif set(void) - V[live]["void"] and RELEASE["now"] == TM:
                note("ODD no version")
                odd.append("revert")
            named = {
                (x["key"].strip('"'), x.get("tag", "").strip('"'))
                for x in js(r.stdout).get("revert", {}).get("examples", [])
                or next(
                    (
                        v
                        for v in js(r.stdout).get("revert", {}).values()
                        if isinstance(v, list) and v and isinstance(v[0], dict)
                    ),
                    [],
                )
            }
            d = diffs()
            un = {k: v for k, v in d.items() if not any(k == n[0] for n in named)}
            if un and RELEASE["now"] == TM:
                note("WRONG after revert", un, named)
                odd.append("revert")
            if named and R.random() < 0.6:
                r = c.cli("revert", "--writer", w, "--since", since, "--wait", "--over-builds", ok=False)
                if (n := newest()) != live:
                    live = add(n, void=void, first=min(void))
                d = diffs()
                tokens = {v for q, _, x in LOG if q in void for v in x.get("tags", {}).values()}
                if RELEASE["now"] == TM and (
                    r.returncode
                    or any(
                        tokens & set((g or {}).values()) or not any(k == n[0] for n in named) for k, (_, g) in d.items()
                    )
                ):
                    note("WRONG after over-builds", d)
            heal(d)
        elif x >= 0.87 and live > 1:
            to = R.choice([v for v in V if v < live][-7:])
            r = c.cli("rollback", "--to", to, "--wait", ok=False)
            if r.returncode and "undo-reverts" in r.said:
                r = c.cli("rollback", "--to", to, "--wait", "--undo-reverts", ok=False)
            if r.returncode and RELEASE["now"] == TM:
                note("ODD rollback")
                odd.append("rollback")
            if (n := newest()) != live:
                V[n] = V[to]
                live = n
                check("rollback")
            if has("fresh"):
                host.kill()
                host.dir = DIR / f"h{next(uniq)}"
                host.start().wait()
                check("fresh host")
    return not odd, f"{live} versions, odd: {odd}"


run(scenario)
