#!/usr/bin/env python3
"""long_log_model.py SEED [--place] [--restore]: builds, merges and rollbacks, each about a million changes late, while
origins are restarted and emptied. Hosts and exports of old cuts must match a model. Rare keys change at the very ends
of the stretches that the origins index."""
import copy, json, os, random, shutil, signal, sys, threading, time

import rig
from rig import DIR, Cluster, background, file, inc, lines, must, noise, note, run, until

SEED, STEPS, STRETCH, FAR = int(sys.argv[1]), int(os.environ.get("STEPS", 7)), 524_288, int(time.time()) + 86400 * 3
BUSY, RARE = [f"f{i}" for i in range(4000)], [f"r{i}" for i in range(400)]
FLOOD = [inc(key) for key in BUSY] * 10
rig.ENV["TIDEMARK_JAVA_OPTS"] = f"-Xms128m -Xmx900m -Djava.io.tmpdir={DIR}"


def rare_change(dice):
    key, name = dice.choice(RARE), dice.choice("xyz")
    tags, ends = {name: str(dice.random())}, dice.choice([{}, {}, {"expires": FAR + dice.randrange(99)}])
    return dice.choices(
        [
            inc(key, dice.randint(1, 9), **ends),
            {"op": "set_tags", "key": key, "tags": tags, **ends},
            {"op": "set_tags", "key": key, "tags": {"brief": "1", "kept": "1"}, "expires": {"brief": int(time.time())}},
            {"op": "put", "key": key, "tags": tags, **ends},
            {"op": "remove_tags", "key": key, "names": [name, "n"][: dice.randint(1, 2)]},
            {"op": "delete", "key": key},
            {"op": "erase", "key": key},
        ],
        [30, 20, 5, 4, 10, 3, 0.5],
    )[0]


def apply(rows, change):
    """A row maps each name to a value and a deadline."""
    op, key, end = change["op"], change["key"], change.get("expires")
    if op in ("put", "delete", "erase"):
        rows.pop(key, None)
    if op == "increment":
        value, end = rows.setdefault(key, {}).get("n", ("0", end))
        rows[key]["n"] = str(int(value) + change["by"]), end
    for name, value in change.get("tags", {}).items():
        if name != "brief":
            rows.setdefault(key, {})[name] = value, None if name == "kept" else end
    for name in change.get("names", []):
        rows.get(key, {}).pop(name, None)


def line(key, row):
    ends = {name: end for name, (_, end) in row.items() if end}
    return {
        "key": key,
        "tags": {name: value for name, (value, _) in row.items()},
        **({"expires": ends} if ends else {}),
    }


def rows_in(text):
    rows = [row for row in map(json.loads, text.splitlines()) if "key" in row]
    return {r["key"]: {n: (v, r.get("expires", {}).get(n)) for n, v in r["tags"].items() if n != "brief"} for r in rows}


class Story:
    def __init__(s):
        s.dice, s.c, s.log, s.head, s.lock = random.Random(SEED), Cluster("o", 3).wait(), [], 0, threading.Lock()
        s.versions, s.erased, s.wrong, s.owed, s.live, s.before = {}, set(), [], 0, 0, 0

    def write(s, changes, floods=0):
        with s.lock:
            s.head = s.c.write(*FLOOD * floods, *changes)
            s.log.append((s.head, floods, changes))
            s.erased |= {change["key"] for change in changes if change["op"] == "erase"}

    def keep_writing(s):
        dice = random.Random(-SEED)
        while True:
            left = STRETCH - s.head % STRETCH
            if s.owed and left <= len(FLOOD) + 20:
                s.write([{"op": "delete", "key": "none"}] * max(0, left - 3) + [rare_change(dice)])
                for _ in range(5):
                    s.write([rare_change(dice)])
            else:
                s.write([rare_change(dice) for _ in range(dice.randint(1, 4))], min(1, s.owed))
                s.owed -= min(1, s.owed) if s.log[-1][1] else 0
            time.sleep(0.05)

    def state(s, version, at):
        rows, since = s.versions[version]
        rows, floods = copy.deepcopy(rows), 0
        for key in s.erased_by(at):
            rows.pop(key, None)
        erased = set()
        for position, flood, changes in s.log:
            if position <= at:
                floods += flood * (position > since)
                for change in changes:
                    erased |= {change["key"]} if change["op"] == "erase" else set()
                    if position > since or change["key"] in erased:
                        apply(rows, change)
        for key in BUSY * bool(floods):
            apply(rows, inc(key, 10 * floods))
        return rows

    def erased_by(s, at):
        return {c["key"] for position, _, changes in s.log if position <= at for c in changes if c["op"] == "erase"}

    def compare(s, who, got, want, whole=True):
        keys = got.keys() | want.keys() if whole else got.keys()
        if wrong := [(key, got.get(key), want.get(key)) for key in keys if got.get(key) != want.get(key)]:
            note("WRONG", who, len(wrong), wrong[:3])
            s.wrong.append(who)

    def check(s, hosts):
        for host in hosts:
            must(f"{host.name} on {s.live}", lambda: host.status().get("version") == s.live and host.ready(), 120)
            text = must("a dump", lambda: (answer := host.call("/v1/dump"))[0] == 200 and answer[1])
            head = json.loads(text.splitlines()[0])
            must("the answer", lambda: s.head >= head["position"])
            s.compare(host.name, rows_in(text), s.state(head["version"], head["position"]), host.name != "half")

    def fault(s, *kinds):
        kind = s.dice.choice(kinds or ["restart", "kill all", "empty", "empty each", "none"])
        note(kind, "at", s.head)
        for origin in s.c.origins * (kind == "kill all"):
            origin.kill()
        for origin in {"empty": [s.dice.choice(s.c.origins)], "none": []}.get(kind, s.c.origins):
            origin.kill()
            if kind.startswith("empty"):
                shutil.rmtree(origin.dir)
            origin.start()
            if kind.startswith("empty") and s.dice.random() < 0.6:  # In the middle of its copy.
                time.sleep(s.dice.uniform(1.5, 5))
                origin.kill()
                origin.start()
            if kind != "kill all":
                origin.wait()
        if s.dice.random() < 0.5:
            s.c.wait()

    def flood(s, writes):
        s.owed = writes
        must("the flood", lambda: not s.owed, 300)

    def build(s, kind, folder, at):
        dice, rows, given = s.dice, s.state(s.live, at), []
        s.c.cli("export", "--stamp", folder, "--output", DIR / "export.jsonl", quiet=True)
        if not s.erased - s.erased_by(at):
            s.compare("export", rows_in((DIR / "export.jsonl").read_bytes()), rows)
        keys = list(rows) if kind == "whole" else dice.sample(RARE, 150) + dice.sample(BUSY, dice.choice([0, 0, 1]))
        for key in keys:
            mine = {"a": (noise(dice.random(), 100), None)}
            if key in RARE and dice.random() < 0.3:
                mine["n"] = str(dice.randrange(1000)), None
            rows.setdefault(key, {}).update(mine)
            given.append(line(key, mine if kind == "merge" else rows[key]))
        file(f"{folder.name}/rows.jsonl", lines(given))
        flags = {"whole": [], "changed": ["--changed-only"], "merge": ["--merge"]}[kind]
        return s.order("publish", folder, *flags), (rows, at)

    def order(s, *words):
        answer = s.c.cli(*words, "--json", ok=False, quiet=True, t=300)
        note(*words, "at", s.head, "->", answer.returncode, answer.said[-300:] if answer.returncode else "")
        return json.loads(answer.stdout)["version"]

    def step(s, number):
        kind = s.dice.choice(["whole", "changed", "merge"] + ["rollback"] * 3 * bool(s.before)) if number else "whole"
        must("the rollout", lambda: (s.live, "live") in s.c.versions())
        s.c.cli("cut", "--stamp", folder := DIR / f"job{number}", quiet=True)
        s.flood(s.dice.randint(5, 15))
        # While the origins have the version before in memory, they roll nothing.
        s.fault(*["restart", "kill all", "empty each"] * (kind == "rollback"))
        s.flood(s.dice.randint(14, 20))
        if kind == "rollback":
            rolls = lambda: sum(node.p.said().count(f"version {s.before}: rolled to") for node in s.c.origins)
            note("rolls:", until(rolls, 15, 1))
            s.fault()
            s.owed = s.dice.choice([0, 5])
            version, model = s.order("rollback", "--to", s.before), s.versions[s.before]
        else:
            version, model = s.build(kind, folder, json.loads((folder / "_stamp.json").read_text())["position"])
        s.versions[version], s.before, s.live = model, s.live, version


def scenario():
    signal.alarm(1500)
    s = Story()
    c, first = s.c, {key: {"a": (noise(key, 100), None), "n": ("5", None)} for key in BUSY + RARE}
    servers = [c.node(f"t{i}", "table-server") for i in range(3 * ("--place" in sys.argv))]
    c.cli("publish", file("first.jsonl", lines(line(*row) for row in first.items())), "--at", 0, quiet=True)
    s.versions[1], s.live = (first, 0), 1
    if servers:
        c.cli("table", "place", "default")
    hosts = [c.node("whole", "subscriber"), c.node("half", "subscriber", "--table", "default:0/2")]
    background(s.keep_writing)
    for number in range(STEPS):
        s.step(number)
        s.check(hosts)
        host = s.dice.choice(hosts)
        host.kill()
        if s.dice.random() < 0.5:
            shutil.rmtree(host.dir)
        s.check([host.start()])
    if "--restore" in sys.argv:
        s.flood(0)
        s.lock.acquire()
        c.cli("backup", "--to", DIR / "backup")
        other = Cluster("p", 1, "--await-restore")
        other.cli("restore", "--from", DIR / "backup", "--erasures", DIR / "backup")
        dump = other.node("restored", "subscriber").wait().call("/v1/dump")[1]
        s.compare("restored", rows_in(dump), s.state(s.live, s.head))
    return not s.wrong, f"expected {s.live} versions over {s.head} changes to match the model, got wrong: {s.wrong}"


run(scenario)
