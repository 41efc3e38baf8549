#!/usr/bin/env python3
"""Holds a record of load.py against the promises, by their ids:  check.py FOLDER [--plant]
It exits with 1 if one is broken. Labels that start with "note" are for a person to judge. --plant puts faults into the record, and must catch each.

The model. A version gives each key a recipe: the builds' edits, each of which acts as a write at its cut, and the reverts whose changes are left out.
A key has two recipes only where an erasure or unerasure raced with a publish."""
import base64, gc, json, multiprocessing as mp, sys, zlib

sys.dont_write_bytecode = True
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from pathlib import Path
from model import after, fits, holds, row_of, shown

INF, PLAIN = float("inf"), frozenset({((), frozenset())})


def unblob(e):
    return json.loads(zlib.decompress(base64.b64decode(e["blob"])))


def load(folder, table, lost=False):
    """If the origins went back to old disks, it gives either the history that they lost, or the one that went on."""
    events, mark = defaultdict(list), f'"table":"{table}"'.encode()
    for f in Path(folder, "record").iterdir():
        for l in open(f, "rb"):
            if (
                l.endswith(b"\n")
                and (mark in l[:120] or f.name == "main.jsonl" or b"harness_error" in l[:30])
                and (e := json.loads(l)).get("table", table) == table
            ):
                events[e["k"]].append(e)
    for l in events.values():
        l.sort(key=lambda e: e["t1"])
    last, asked = (
        min(events[k][-1]["t0"] for k in ("log", "versions")),
        "read synced past history past_export diff answer status published revert rollback cut".split(),
    )
    if events["rewound"]:
        copied, rewound, adopting, adopted = (
            (events[k] or [{"t1": INF}])[0]["t1"] for k in ("copying", "rewound", "adopting", "adopted")
        )
        at_host = lambda e: e.get("node", "o")[0] == "s"
        if lost:
            end = min(max(e["t0"] for e in events[k] if e["t1"] < rewound) for k in ("log", "versions"))
        for k in asked + ["log", "versions", "refusal"]:
            if lost:
                events[k] = [
                    e
                    for e in events[k]
                    if e["t1"] < (adopting if at_host(e) else rewound if k in ("log", "versions") else end)
                ]
            else:
                events[k] = [
                    e
                    for e in events[k]
                    if e["t1"] < copied
                    or (e["t0"] > adopted if at_host(e) else e["t1"] > rewound)
                    and not (
                        k == "answer" and e.get("error") in ("skipped_number", "wrong_offset") and e["t1"] < adopted
                    )
                ]
        if lost:
            events["lost"] = [
                min(e["t1"] for e in load(folder, table)["answer"] if e["code"] == 200 and e["t1"] > rewound)
            ]
    for k in asked:
        events[k] = [e for e in events[k] if e["t1"] < last]
    return events


class Check:
    def __init__(s, events, table):
        s.e, s.table, s.found, s.n = events, table, defaultdict(list), Counter()
        s.t0, s.opt = events["begin"][0]["t0"], events["begin"][0]["options"]
        s.writes, s.starts, s.built = (
            {e["id"]: e for e in events["write"]},
            {(e["node"], e["run"]): e for e in events["start"]},
            table != "spend",
        )
        for step in (s.logs, s.answers, s.versions, s.reads, s.watches, s.pasts, s.rest):
            step()

    def bad(s, label, e, *what):
        short = {
            k: round(v - s.t0, 2) if k in ("t0", "t1") else v
            for k, v in e.items()
            if k not in ("rows", "blob", "events", "changes", "values", "table", "k", "lines", "answer")
        }
        s.found[label].append(f"{s.table}: {' '.join(map(str, what))[:900]} | {str(short)[:600]}")

    def time(s, p):
        return s.log[min(p, len(s.log)) - 1]["time"] if p and s.log else 0

    def known_by(s, p):
        """When a client first knew that something after position p was saved."""
        return min(s.seen[p] if p < len(s.seen) else INF, *s.e["lost"], INF)

    def logs(s):
        s.log, s.by_key, s.at, s.ends, s.sent, s.due, order = [], defaultdict(list), {}, {0}, [], defaultdict(set), {}
        for e in s.e["log"]:
            for p, c in enumerate(e["lines"], e["after"] + 1):
                if c["position"] != p:
                    s.bad("P25", e, "positions skip at", p)
                if p > len(s.log):
                    s.log.append(c)
                elif s.log[p - 1] != c:
                    s.bad("G1", e, "two logs at", p, c, s.log[p - 1])
        while (p := len(s.sent)) < len(s.log):
            c = s.log[p]
            if c["time"] < s.time(p):
                s.bad("X9", c, "the log's time went back")
            if c["op"] == "sweep":
                s.sent.append(s.sent[-1] if p else 0)
                s.ends.add(p + 1)
                continue
            if not (
                w := s.writes.get(c.get("tags", {}).get("id"))
                if c["key"][:5] == "last-"
                else s.writes.get(c["key"][5:])
            ):
                s.bad("R2 W1", c, "no write starts here")
                s.sent.append(0)
                continue
            if w["id"] in s.at:
                s.bad("G2 G3", w, "saved twice")
            got = s.log[p : p + len(w["changes"])]
            s.at[w["id"]] = p + 1, p + len(got)
            s.ends.add(p + len(got))
            s.sent += [w["t1"]] * len(got)
            s.n["writes saved"] += 1
            s.n["changes saved"] += len(got)
            if order.get(w["who"], 0) > w["t1"]:
                s.bad("B3 G3", w, "saved out of order")
            order[w["who"]] = w["t1"]
            for a, b in zip(w["changes"], got):
                names = a.get("tags") or {a.get("name"): ""}
                deadline = a.get("expires")
                if "ttl" in a:
                    deadline, ttl = max(x[1] for x in row_of(names, b.get("expires")).values()), int(a["ttl"][:-1])
                    start = a.get("made", b["time"])
                    if not start + ttl <= deadline <= start + ttl + 1:
                        s.bad("X2", w, a, b)
                    elif "made" not in a and deadline < w["t1"] + ttl - 1:
                        s.bad("note X2 early", w, w["t1"] + ttl - deadline)
                if any(a.get(k) != b.get(k) for k in ("op", "key", "tags", "names", "name", "by", "offset")) or row_of(
                    names, deadline
                ) != row_of(names, b.get("expires")):
                    s.bad("R2 W1", w, a, b)
                    break
                if b.get("writer") != (None if w["kind"] == "java" and s.opt["tls"] != "1" else w["who"]):
                    s.bad("WR1", w, b)
                    break
            for c in got:
                if c["op"] == "sweep":
                    continue
                s.by_key[c["key"]].append(c)
                for d in x.values() if isinstance(x := c.get("expires"), dict) else [x] if x else []:
                    s.due[d].add(c["key"])
        for p in range(1, len(s.sent)):
            s.sent[p] = max(s.sent[p], s.sent[p - 1])  # No position was saved before this time.

    def answers(s):
        s.seen, tried = [INF] * len(s.log), {}
        for e in s.e["answer"]:
            s.n["write attempts"] += 1
            w, at, error = s.writes.get(e["id"]), s.at.get(e["id"]), e.get("error")
            if not w:
                continue
            if e.get("final") and at:
                s.bad("W4", e, "refused, and saved at", at)
            if e.get("unavailable") and e["t1"] - e["t0"] < 7:
                s.bad("note W5", e, "unavailable before its timeout")
            if error in ("table_frozen", "table_full") and w["changes"][0]["op"] == "erase":
                s.bad("G26 WR6", e, "an erasure was stopped")
            if e["code"] == 200 or error == "wrong_offset" and e.get("offset") == w["through"] and not e.get("late"):
                if not at:
                    s.bad("G1", e, "acknowledged, and not in the log")
                    continue
                if e["code"] == 200 and (e["first"], e["last"]) != at:
                    s.bad("G2", e, "it is at", at)
                if s.time(at[1]) > e["t1"] + 1:
                    s.bad("X9", e, "the log's time is ahead")
                s.seen[at[1] - 1] = min(s.seen[at[1] - 1], e["t1"])
            elif e["code"] == 400:
                s.n["writes refused"] += 1
                tried.setdefault(e["id"], e)
                if at:
                    s.bad("W19", e, "refused, and saved at", at)
            elif error in ("writer_blocked", "table_frozen", "table_full"):
                s.n["writes stopped"] += 1
                if at and s.seen[at[1] - 1] < e["t0"]:
                    s.bad("WR10", e, "the retry of a saved write was stopped")
                if (
                    not any(
                        x["t0"] < e["t1"]
                        and e["t0"] < x["t1"]
                        and (x["kind"], x["who"]) in (("writes", ""), ("size", ""), ("writer", w["who"]))
                        for x in s.e["restricted"]
                    )
                    and s.e["end"]
                ):
                    s.bad("WR9", e, "stopped, though nothing was set")
            elif e["code"] == 409:
                if not (
                    e.get("late") and error in ("wrong_offset", "reused_number") and (w["kind"] == "source" or not at)
                ):
                    s.bad("G2 G3", e, "an unexpected conflict")
            elif e["code"] not in (0, 429, 503, 507):
                s.bad("note W18", e, "a final answer for a good write")
        for e in s.e["log"]:
            if e["lines"]:
                p = e["after"] + len(e["lines"])
                s.seen[p - 1] = min(s.seen[p - 1], e["t1"])
        for p in range(len(s.seen) - 2, -1, -1):
            s.seen[p] = min(s.seen[p], s.seen[p + 1])
        for x in s.e["restricted"]:
            s.n["blocks and freezes"] += 1
            for i, at in s.at.items() if x["answered"] else []:
                if (
                    (
                        x["kind"] == "writes"
                        and s.log[at[0] - 1]["op"] != "erase"
                        or x["who"]
                        and x["who"] == s.log[at[0] - 1].get("writer")
                    )
                    and at[0] > x["position"]
                    and s.seen[at[1] - 1] < x["lifting"]
                ):
                    s.bad("G26", x, i, "was saved at", at)
        s.lines, s.edits, s.periods = {}, [], {}
        for key in ("z0", "z1"):
            for row, c in zip(s.line(key, ((), frozenset()))[1], s.by_key.get(key, [])):
                c["op"] != "increment" or fits(row, c) or s.bad("R10", c, "an increment of", row)
        for i, e in tried.items():
            w = s.writes[i]
            c = w["changes"][-1]
            ps, rows = s.line(c["key"], ((), frozenset()))
            first = bisect_right(ps, bisect_left(s.seen, w["t1"])) - 1
            if c["op"] != "increment" or all(
                fits(row, {**c, "time": 0})
                for p, row in list(zip(ps, rows))[first:]
                if not p or s.sent[p - 1] < e["t1"]
            ):
                s.bad("W17", e, "a good write was refused", c)

    def line(s, key, recipe):
        if (found := s.lines.get((key, recipe))) is None:
            out = [s.periods[v] for v in recipe[1]]
            cs = [
                c
                for c in s.by_key.get(key, [])
                if c["op"] in ("erase", "unerase")
                or not any(c.get("writer") == w and a < c["position"] <= b for w, a, b in out)
            ]
            ps, rows = [0], [None]
            for c in (
                sorted(cs + [s.edits[i] for i in recipe[0]], key=lambda c: (c["position"], c["op"] == "edit"))
                if recipe[0]
                else cs
            ):
                ps.append(c["position"])
                rows.append(after(rows[-1], c))
            found = s.lines[key, recipe] = ps, rows
        return found

    def rows(s, v, p, key):
        return [
            rows[bisect_right(ps, p) - 1]
            for recipe in s.recipes[v].get(key, PLAIN)
            for ps, rows in [s.line(key, recipe)]
        ]

    def shows(s, v, p, time, key):
        return [shown(x, time) for x in s.rows(v, p, key)]

    def keys(s, v):
        return s.recipes[v].keys() | s.by_key.keys()

    def erased(s, key, after, by):
        """Whether the key's erasure may stand, and may not, at some moment from position `after` to the time `by`."""
        marks = [c for c in s.by_key.get(key, []) if c["op"] in ("erase", "unerase")] if key[0] in "eg" else []
        return {
            c["op"] == "erase"
            for c in ([{"op": ""}] + [c for c in marks if c["position"] <= after])[-1:]
            + [c for c in marks if c["position"] > after and s.sent[c["position"] - 1] < by]
        }

    def edit(s, **e):
        s.edits.append({"op": "edit", **e})
        return len(s.edits) - 1

    def origin_of(s, v):
        return s.origin_of(r) if (r := s.v[v]["rollback_of"]) else v

    def versions(s):
        s.v, s.live, s.bad_at, s.recipes, s.steps, s.parent, builds, s.absent = (
            {},
            {},
            {},
            {},
            {},
            {},
            {e["id"]: e for e in s.e["build"]},
            defaultdict(lambda: 0),
        )
        for e in s.e["versions"]:
            if s.v and (top := max(s.v)) > e["newest"] and s.v[top]["t1"] < e["t0"]:
                s.bad("P4", e, "a version is gone")
            s.absent[e["live"]] = max(s.absent[e["live"]], e["t0"])
            for x in e["versions"]:
                old = s.v.setdefault(x["version"], {**x, "t1": e["t1"]})
                if any(old[k] != x[k] for k in ("id", "rollback_of", "commit")):
                    s.bad("P4", e, "two versions with one number", old)
                if x["state"] == "live":
                    s.live.setdefault(x["version"], e["t1"])
                if x["state"] in ("halted", "withdrawn"):
                    s.bad_at.setdefault(x["version"], e["t1"])
                if x["state"] == "halted" and "by the rollback" not in x["note"]:
                    s.bad("RO7", e, "halted with no veto")
        for i, n in Counter(x["id"] for x in s.v.values() if x["id"]).items():
            n == 1 or s.bad("G15", {}, i, "has", n, "versions")
        for v, x in sorted(s.v.items()):
            b, before = builds.get(x["id"]), max(
                [u for u in s.v if u < v and s.bad_at.get(u, INF) > x["t1"]], default=None
            )
            s.steps[v] = steps = {}
            if x["rollback_of"]:
                s.recipes[v] = s.recipes[x["rollback_of"]]
                s.n["rollbacks"] += 1
                continue
            s.parent[v] = before and s.origin_of(before)
            s.recipes[v] = recipes = dict(s.recipes[before]) if before else {}
            if r := x["reverted"]:
                s.n["reverts"] += 1
                s.periods[v] = r["writer"], r["after"], r["through"]
                e = next((e for e in s.e["revert"] if e["out"].get("version") == v), None)
                start = bisect_left(s.seen, e["t0"]) if e else r["through"]
                out, u = {v}, s.parent[v]
                while u:
                    out |= {u} & s.periods.keys()
                    u = s.parent[u]
                for key in {
                    c["key"]
                    for c in s.log[r["after"] : r["through"]]
                    if c.get("writer") == r["writer"] and c["op"] not in ("erase", "unerase")
                }:
                    states = s.erased(key, start, x["t1"])
                    old = recipes.get(key, PLAIN)
                    recipes[key] = (old if True in states else frozenset()) | {
                        (edits, frozenset(out)) for edits, _ in old if False in states
                    }
                continue
            if not b:
                continue
            s.n["builds " + b["kind"]] += 1
            base, at = b["base"] and s.origin_of(b["base"]), b["at"]
            time = s.time(at)
            kept, u = [], s.parent[v]
            while u and u != base:
                kept.append(u)
                u = s.parent[u]
            if (
                u != base
                or kept
                and (
                    b["kind"] not in ("nightly", "rewrite")
                    or any(builds.get(s.v[k]["id"], {}).get("kind") in ("nightly", "rewrite") for k in kept)
                )
            ):
                s.bad("G14 MG4", x, "it undoes versions", kept)
                kept = []
            s.n["builds that kept others"] += bool(kept)
            for key, row in b["rows"].items():
                result = set()
                for recipe in s.recipes[base].get(key, PLAIN) if base else PLAIN:
                    ps, rows = s.line(key, recipe)
                    old = shown(rows[bisect_right(ps, at) - 1], time)
                    new = row
                    if b["kind"] == "merge" and row is not None:
                        new = (
                            None
                            if old is None and not any(row.values())
                            else {n: t for n, t in ((old or {}) | row).items() if t}
                        )
                    new = shown(new, time)
                    diff = dict(
                        set={n: t for n, t in (new or {}).items() if (old or {}).get(n) != t},
                        names=set(old or ()) - set(new or ()),
                        creates=old is None,
                    )
                    own = (
                        ()
                        if new == old
                        else (s.edit(position=at, time=time, **({"whole": None} if new is None else diff)),)
                    )
                    steps.setdefault(key, []).append(own)
                    for later in recipes.get(
                        key, PLAIN
                    ):  # With what later versions did to it, which acts after this edit.
                        more = later[0][len(recipe[0]) :]
                        if later[0][: len(recipe[0])] != recipe[0]:
                            continue
                        states = s.erased(key, at, x["t1"])
                        if True in states:
                            result.add(later)
                        if False in states:
                            result.add(
                                later
                                if new is None and old is not None and more
                                else (recipe[0] + own + more, later[1])
                            )
                    for t in (new or {}).values():
                        s.due[t[1]].add(key)
                recipes[key] = frozenset(result)
        for e in s.e["published"]:
            if e["exit"] == 0 and s.v.get(e["out"]["version"], {}).get("id") != e["id"]:
                s.bad("G15", e, "not that version")
            if e["exit"] > 0:
                s.bad(
                    "G15 refused and published"
                    if any(x["id"] == e["id"] for x in s.v.values())
                    and e["out"].get("error") not in ("failed", "timeout", "unknown_outcome")
                    else "note publish " + str(e["out"].get("error")),
                    e,
                )
        for e in s.e["revert"]:
            if e["exit"]:
                s.bad("note revert " + str(e["out"].get("error")), e)
                continue
            r = e["out"]["revert"]["reverted"]
            mine = [c for c in s.log if c.get("writer") == e["who"] and c["op"] not in ("erase", "unerase")]
            inside = lambda c: e["out"]["revert"]["changes"] and r["after"] < c["position"] <= r["through"]
            for c in mine:
                low, high = max(c["time"], int(s.sent[c["position"] - 1] - 0.3)), s.seen[c["position"] - 1]
                if (
                    inside(c)
                    and (int(high) < e["since"] or low > (e["until"] or INF))
                    or not inside(c)
                    and low >= e["since"]
                    and high < min(e["t0"], (e["until"] or INF) + 1)
                ):
                    s.bad("HI3 HI8", e, "its period is wrong for", c)
                    break
            if sum(map(bool, map(inside, mine))) != e["out"]["revert"]["changes"]:
                s.bad("HI8", e, "the count of changes")
        for e in s.e["rollback"]:
            if (
                e["code"] == 200
                and not s.v.get(e["out"]["version"], {}).get("rollback_of") == e["out"]["rollback_of"] == e["to"]
            ):
                s.bad("RO18", e, "another target")
        for e in s.e["cut"]:
            s.known_by(e["position"]) < e["t0"] and s.bad("P24", e, "the cut lacks a saved change")

    def state(s, e, a):
        if a["position"] > len(s.log):
            return (
                s.bad("G1", e, "a position that the log lacks")
                if a["position"] > len(s.log) + 40 and not s.e["lost"] or e["t1"] < s.e["log"][-1]["t0"] - 1
                else None
            )
        if a["position"] not in s.ends:
            return s.bad("G6 R2", e, "half a write")
        if a["version"] not in s.recipes:
            return s.bad("G15 P4", e, "a version that nobody lists")
        return True

    def differs(s, e, v, p, time, key, row, label):
        if row in (want := s.shows(v, p, time, key)):
            return False
        kind = "empty-or-absent " * (not row and not all(want)) + "reverted " * any(
            r[1] for r in s.recipes[v].get(key, ())
        )
        if (v, key, kind) not in s.told:
            s.told.add((v, key, kind))
            s.bad(kind + label, e, key, f"v{v} p{p} t{time} is", row, "not", want)
        return True

    def age(s, e):
        p, t = e["position"], e["t0"]
        if e.get("via") == "origin" and s.known_by(p) < t:
            s.bad("H6", e, "it lacks a change saved", round(t - s.known_by(p), 3), "s before")
        if e.get("via") == "origin" and any(v > e["version"] and at < t for v, at in s.live.items()):
            s.bad("H6", e, "not the live version")
        if e.get("stale") is not None:
            fresh = t - e["stale"] / 1000 - 0.003
            if s.known_by(p) < fresh:
                s.bad("G8", e, "understated by", round(fresh - s.known_by(p), 3))
            if e.get("version") and (
                late := [fresh - at for v, at in s.live.items() if v > e["version"] and at < fresh]
            ):
                s.bad("G9 R27", e, "on an old version for", round(max(late), 3), "s more than it says")
        if e.get("time"):
            if e["time"] > e["t1"] + 0.1:
                s.bad("G11 X10", e, "hides tags early by", round(e["time"] - e["t1"], 2))
            if e["k"] == "read" and (late := t - e["time"] - 1) > 1:
                s.bad("X1 X10", e, "shows tags late by", round(late, 2))

    def part(s, e):
        return s.starts[e["node"], e["run"]]["slices"][s.table] if e["node"][0] == "s" else (0, 1)

    def reads(s):
        s.told, processes = set(), defaultdict(list)
        for e in s.e["read"]:
            s.n["reads"] += 1
            s.n["reads " + e["via"]] += 1
            if not s.state(e, e):
                continue
            v, p, part = e["version"], e["position"], s.part(e)
            time = e.get("time") or s.time(p)
            s.age(e)
            if e["node"][0] == "s":
                processes[e["node"], e["run"]].append(e)
            if not all(holds(part, k) for k in e.get("rows", e.get("values", ()))):
                s.bad("SL3", e, "a key of another slice")
            for k, row in e.get("rows", {}).items():
                s.differs(e, v, p, time, k, row, "G6 G14")
            if "blob" in e:
                got = dict(ls := unblob(e))
                if not len(got) == len(ls) == e.get("stated", len(ls)) or not all(holds(part, k) for k in got):
                    s.bad("H7 SL4", e, "the count of rows")
                for k in s.keys(v) | got.keys():
                    holds(part, k) and s.differs(e, v, p, time, k, got.get(k), "G6 G14")
            if "values" in e:  # Redis gives no time, so some second must fit every answer.

                def agrees(t):
                    return all(
                        x in [(y := shown(r, t)) and {n: z[0] for n, z in y.items()} for r in s.rows(v, p, k)]
                        or any(
                            (v, k, kind) in s.told
                            for kind in ("", "reverted ", "empty-or-absent ", "empty-or-absent reverted ")
                        )
                        for k, x in e["values"].items()
                    )

                if e["split"] or not any(agrees(t) for t in range(int(e["t1"]) + 1, int(e["t0"]) - 6, -1)):
                    s.bad(
                        "H12 H14",
                        e,
                        {
                            k: (x, s.rows(v, p, k))
                            for k, x in e["values"].items()
                            if x
                            not in [
                                (y := shown(r, int(e["t0"]))) and {n: z[0] for n, z in y.items()}
                                for r in s.rows(v, p, k)
                            ]
                        },
                    )
        for who, reads in processes.items():
            i, top, previous = 0, Counter(), None
            for e in sorted(reads, key=lambda e: e["t0"]):
                while i < len(reads) and reads[i]["t1"] < e["t0"]:
                    for k in ("position", "version", "time"):
                        top[k] = max(top[k], reads[i].get(k) or 0)
                    i += 1
                for k in ("position", "version", "time"):
                    if e.get(k) and e[k] < top[k]:
                        s.bad("X11" if k == "time" else "G7", e, k, "went back from", top[k])
                        top[k] = e[k]
                if e["via"] != "http":
                    continue
                if not previous or previous["version"] != e["version"]:
                    knew = (
                        previous["t0"] - (INF if previous["stale"] is None else previous["stale"] / 1000)
                        if previous
                        else min(s.starts[who]["t1"], e["t0"] - (INF if e["stale"] is None else e["stale"] / 1000))
                    )
                    if s.bad_at.get(e["version"], INF) < knew:
                        s.bad("G17", e, "took a version that it knew to be stopped")
                if (lag := e["t0"] - s.known_by(e["position"])) > 5 and not any(
                    f["t0"] < e["t1"] and f["t1"] > e["t0"] - 15 and (f["role"] != "host" or who[0] in f["nodes"])
                    for f in s.e["fault"]
                ):
                    s.bad("B5 G10", e, round(lag, 1), "s behind, away from faults")
                previous = e
        ready = {who: reads[0]["t1"] for who, reads in processes.items()}
        for e in s.e["refusal"]:
            s.n["reads refused"] += 1
            error = e["error"]
            if e["via"] == "origin":
                e["code"] in (503, 429) or s.bad("note origin refusal", e)
            elif error == "diverged":
                s.bad("G19", e, "called corrupt, with no corruption")
            elif error == "not_ready" and ready.get((e["node"], e["run"]), INF) < e["t0"]:
                s.bad("G13 B6", e, "no longer ready")
            elif error == "not_held" and all(holds(s.part(e), k) for k in e["keys"]):
                s.bad("SL3", e, "refused keys that it holds")
            elif error not in ("not_ready", "not_held", "unavailable"):
                s.bad("note refusal", e)

    def watches(s):
        runs = defaultdict(list)
        for e in s.e["synced"]:
            runs[e["node"], e["id"]].append(e)
        for events in runs.values():
            rows, last = {}, None
            s.n["watches"] += 1
            if not isinstance((events[0]["events"] or [0])[0], str):
                s.bad("WA1", events[0], "no reset first")
            for e in events:
                told, part = set(), s.part(e)
                s.n["watch states"] += 1
                mine = lambda k: k.startswith(e["prefix"]) and holds(part, k)
                for x in e["events"]:
                    if isinstance(x, str):
                        rows, last = {}, None
                        continue
                    k, old, new = x
                    told.add(k)
                    s.n["watch events"] += 1
                    if not mine(k):
                        s.bad("WA1 SL4", e, "a foreign key", k)
                    if rows.get(k) != old:
                        s.bad("WA2", e, k, "before is", old, "not", rows.get(k))
                    rows[k] = new
                if not s.state(e, e):
                    last = None
                    continue
                v, p, t = e["version"], e["position"], e["time"]
                s.age(e)
                if last and any(e[k] < last[k] for k in ("version", "position", "time")):
                    s.bad("G7", e, "a watch went back")
                keys = (
                    s.keys(v) | rows.keys()
                    if not last or last["version"] != v
                    else told.union(
                        (c.get("key", "") for c in s.log[last["position"] : p]),
                        *(s.due.get(x, ()) for x in range(last["time"], t + 1)),
                    )
                )
                for k in filter(mine, keys):
                    k and s.differs(e, v, p, t, k, rows.get(k), "G12 WA3")
                last = e

    def gone(s, key, p, e):
        """Whether the key may count as erased after position p for this request, and whether it may not."""
        later = [c["position"] for c in s.by_key.get(key, []) if c["op"] == "erase" and c["position"] > p]
        return (
            {False}
            if not later or s.sent[later[0] - 1] > e["t1"]
            else {True}
            if s.seen[later[0] - 1] < e["t0"]
            else {True, False}
        )

    def lives(s, at):
        """The versions that may have been live at the end of a second."""
        return [
            v
            for v in s.v
            if not any(u > v and t < at + 0.7 for u, t in s.live.items())
            and not any(u < v and t > at + 1.3 for u, t in s.absent.items())
        ]

    def places(s, at, e):
        return bisect_left(s.seen, min(at + 0.9, e["t0"])), bisect_right(s.sent, min(at + 1.3, e["t1"]))

    def pasts(s):
        for e in s.e["past"]:
            a, k = e["answer"], e["key"]
            s.n["past reads"] += 1
            if not s.state(e, a):
                continue
            low, high = s.places(e["at"], e)
            row, gone = row_of(a["tags"], a.get("expires")), s.gone(k, a["position"], e)
            if not low <= a["position"] <= high:
                s.bad("HI3 HI5", e, "position", a["position"], "is not in", low, high)
            if e["at"] + 1 < e["t0"] and a["version"] not in s.lives(e["at"]):
                s.bad("HI5", e, "version", a["version"], "was not live, but", s.lives(e["at"]))
            if gone == {True} and row is not None:
                s.bad("G29 HI6", e, "shows an erased row", row)
            elif not (True in gone and row is None):
                s.differs(e, a["version"], a["position"], a["time"], k, row, "HI5")
        for e in s.e["past_export"]:
            got, (low, high), best = dict(unblob(e)), s.places(e["at"], e), None
            s.n["past exports"] += 1
            ids = [s.at.get(r["id"][0], (0, 0))[1] for k, r in got.items() if k[:5] == "last-"]
            if e["at"] + 1 > e["t0"]:
                continue
            for v in s.lives(e["at"]):
                for p in [p for p in range(low, high + 1) if p in s.ends and p >= max(ids, default=0)][:40]:
                    wrong = [
                        (k, got.get(k), s.shows(v, p, e["at"], k))
                        for k in s.keys(v) | got.keys()
                        if not (
                            True in (g := s.gone(k, p, e))
                            and k not in got
                            or False in g
                            and got.get(k) in s.shows(v, p, e["at"], k)
                        )
                        and not any(
                            (v, k, x) in s.told
                            for x in ("", "reverted ", "empty-or-absent ", "empty-or-absent reverted ")
                        )
                    ]
                    best = wrong if best is None or len(wrong) < len(best) else best
                    if not wrong:
                        break
            if best != []:
                s.bad("HI5 HI6 export", e, len(best or ()), (best or [])[:2])
        for e in s.e["diff"]:
            a = e["answer"]
            s.n["diffs"] += 1
            p = a["position"]
            if p > len(s.log) or not {a["from"], a["to"]} <= s.recipes.keys():
                continue

            def within(t):
                sure, maybe = Counter(), Counter()
                for k in s.keys(a["from"]) | s.keys(a["to"]):
                    kinds = {
                        "" if x == y else "added" if x is None else "removed" if y is None else "changed"
                        for x in s.shows(a["from"], p, t, k)
                        for y in s.shows(a["to"], p, t, k)
                    }
                    maybe.update(kinds)
                    sure.update(kinds if len(kinds) == 1 else ())
                s.counts = sure
                return all(sure[x] <= a[x] <= maybe[x] for x in ("added", "removed", "changed"))

            if not any(within(t) for t in range(int(e["t0"] - 0.3), int(e["t1"]) + 1)):
                s.bad("HI7", e, a, "not", dict(s.counts))
        for e in s.e["history"]:
            a, k = e["answer"], e["key"]
            s.n["histories"] += 1
            entries = a["entries"]
            changes = [x for x in entries if x["op"] not in ("build", "rollback", "revert")]
            logged = {c["position"]: c for c in s.by_key.get(k, [])}
            if any(x["position"] > len(s.log) or x["version"] not in s.recipes for x in entries):
                continue
            erasure = max([p for p, c in logged.items() if c["op"] == "erase" and s.seen[p - 1] < e["t0"]], default=0)
            if any(x["position"] < erasure for x in entries):
                s.bad("G29 HI6", e, "an entry from before the erasure at", erasure)
            if not e["tag"]:
                first = max(
                    [changes[0]["position"] if changes else INF] * bool(a["left_out"])
                    + [p for p, c in logged.items() if c["op"] == "erase" and s.sent[p - 1] < e["t1"]]
                    + [0]
                )
                since = max(e["since"] or 0, a["earliest"] + 1)
                if lack := [
                    p
                    for p, c in logged.items()
                    if p >= first
                    and c["time"] >= since
                    and s.seen[p - 1] < e["t0"]
                    and p not in {x["position"] for x in changes}
                ]:
                    s.bad("HI4", e, "it lacks the changes at", lack)
            if len({x["position"] for x in changes}) != len(changes) or [x["position"] for x in entries] != sorted(
                x["position"] for x in entries
            ):
                s.bad("HI4", e, "entries twice or out of order")
            only = lambda x, y: x and {n: t for n, t in x.items() if (y or {}).get(n) != t and e["tag"] in (None, n)}
            for x in entries:
                got = [row_of(x[side], x.get(side + "_expires")) for side in ("before", "after")]
                p, v = x["position"], x["version"]
                s.n["history entries"] += 1
                if any(u == v and j == k for u, j, _ in s.told):
                    continue
                if x in changes:
                    if not (c := logged.get(p)) or (c["op"], c.get("writer")) != (x["op"], x["writer"]):
                        s.bad("HI4", e, "no such change", x)
                        continue
                    if not c["time"] <= x["time"] <= s.seen[p - 1] + 0.3:
                        s.bad("HI3", e, "its time", x)
                    pairs = [
                        (None if c["op"] == "erase" else shown(r, c["time"]), shown(after(r, c), c["time"]))
                        for r in s.rows(v, p - 1, k)
                    ]
                else:
                    pairs = [
                        (b, n)
                        for u in [u for u in s.v if u < v] or [0]
                        for b in (s.shows(u, p, x["time"], k) if u else [None])
                        for n in s.shows(v, p, x["time"], k)
                    ]
                if got not in [[only(b, n), only(n, b)] for b, n in pairs]:
                    s.bad("HI4 entry", e, x, "not", pairs[-2:])
        for e in s.e["past_refusal"]:
            s.n["past refusals"] += 1
            if e["code"] not in (503, 429) and e["error"] not in ("time_not_kept", "version_gone"):
                s.bad("note past " + str(e["error"]), e)

    def rest(s):
        for e in s.e["status"]:
            s.n["statuses"] += 1
            if e["repairs"] or e["state"] == "diverged":
                s.bad("B2 G19", e, "a host diverged")
            if e["position"] is not None and e["state"] != "loading":
                s.age(e)
        if s.table != s.opt["tables"].split(",")[0] or s.e["lost"]:
            return
        for e in s.e["fault"]:
            s.n["faults"] += 1
            s.n["faults of " + e["role"] + "s"] += 1
            s.n[f"fault {e['role']} {e['what']}"] += 1
        for e in s.e["died"]:
            s.bad("crash", e)
        for e in s.e["stuck"]:
            s.bad("B7 G18", e)
        for e in s.e["termed"]:
            e["exit"] is not None and e["exit"] in (0, 143) or s.bad("O31", e)
        for e in s.e["harness_error"] + [{"what": "no end"}] * (not s.e["end"]):
            s.bad("note harness", {}, e["what"][-600:])


def run(table):
    gc.disable()
    c = Check(load(sys.argv[1], table), table)
    for label, texts in Check(load(sys.argv[1], table, True), table).found.items() if c.e["rewound"] else []:
        c.found[label + " in the lost history"] = texts
    return c.found, c.n


if __name__ == "__main__":
    if "--plant" in sys.argv:
        import plants

        sys.exit(plants.main(sys.argv[1]))
    found, counts = defaultdict(list), Counter()
    tables = json.loads(open(Path(sys.argv[1], "record/main.jsonl")).readline())["options"]["tables"].split(",")
    with mp.Pool(3) as pool:
        for f, n in pool.map(run, tables):
            counts += n
            for label, texts in f.items():
                found[label] += texts
    Path(sys.argv[1], "verdict.json").write_text(
        json.dumps({"counts": counts, "found": {k: v[:300] for k, v in found.items()}}, indent=1)
    )
    print({k: v for k, v in sorted(counts.items()) if not k.startswith(("fault ", "reads "))})
    for label, texts in sorted(found.items()):
        print(f"== {label}: {len(texts)}", *texts[:2], *texts[2:][-1:], sep="\n   ")
    sys.exit(any(not label.startswith("note") for label in found))
