#!/usr/bin/env python3
"""drains_under_faults.py SEED [ROUND,...]: two sidecars and two agents with room for 1.2 tables take rewrites, a rollback
in mid-drain and an adoption. Most are killed, stopped, paused or emptied while they are drained, and so is the leader.
Only one may be away at once, also while it is down. Each gives notice, none counts as left behind, and every read fits its position."""
import base64, itertools, json, random, shutil, signal, sys, threading, time

from rig import DIR, Cluster, background, file, inc, js, lines, must, note, run, shm, until

DICE, ROWS, NOTICE, now = random.Random(int(sys.argv[1])), 50_000, 2, time.monotonic
ROUNDS = (sys.argv[2:] or ["rewrite,part,rollback,twice,adopt"])[0].split(",")
LOOKS, WRONG, LABELS, RESTARTS, WRITING = {}, [], {}, [], [True]
OVER = threading.Event()


def value(label, i):
    return base64.b64encode(random.Random(f"{label}{i}").randbytes(750)).decode()


def label_of(label, i):
    """A label such as `new/old` stands for a build that gives only three rows in ten anew."""
    new, _, old = label.partition("/")
    return label_of(old, i) if old and i % 10 not in (1, 5, 9) else new


def publish(c, label):
    rows = [{"key": f"u{i}", "tags": {"v": value(own := label_of(label, i), i), "build": own}} for i in range(ROWS)]
    out = c.cli("publish", file("rows.jsonl", lines(rows)), "--at", 0, "--force", "--json", quiet=True).stdout
    LABELS[version := json.loads(out)["version"]] = label
    return version


def write(c):
    while WRITING:
        c.write(*(inc(f"u{i}") for i in range(1, 51)))
        time.sleep(0.1)


def look(host):
    while True:
        t0, process, code = now(), host.p.pid, host.call("/readyz", t=1)[0]
        t1, (read, text) = now(), host.call("/v1/read", {"keys": ["u0", "u1", "u49999"]}, t=1)
        LOOKS.setdefault(host.name, []).append((t0, t1, process, code, read, now()))
        if read == 200 and WRITING:
            answer = js(text)
            erased, counted, last = answer["rows"]
            label = label_of(LABELS.get(answer["version"], last["build"]), 1)
            want = {"v": value(label, 1), "build": label, "n": str((answer["position"] - 1) // 50)}
            if erased is not None or {"n": "0"} | counted != want or last["v"] != value(label, 49999):
                WRONG.append(("read", host.name, answer["version"], answer["position"], counted.get("n")))
            if code == 200 and (status := host.status()).get("left_behind"):
                WRONG.append(("left behind", host.name, status.get("reason")))
        time.sleep(0.05)


def is_drained(host):
    said = host.p.said().split("=== start")[-1]
    return said.rfind("ready -> draining") > said.rfind("draining -> ready")


def start(host):
    with open(DIR / f"{host.name}.log", "a") as log:
        log.write("=== start\n")
    return host.start()


def ambush(c, hosts):
    while not OVER.wait(0.1):
        if not (host := next(filter(is_drained, hosts), None)):
            continue
        time.sleep(DICE.uniform(0, NOTICE + 1))
        fault, seconds = DICE.choice(["kill", "stop", "pause", "empty", "none"]), DICE.choice([0, 3, 9])
        host.pause()
        if not is_drained(host) or RESTARTS.count(host) == 2:  # A third can halt the rollout.
            fault = "none"
        RESTARTS.extend([host] * (fault in ("kill", "stop", "empty")))
        leader = WRITING and DICE.random() < 0.4 and c.leader()
        note(fault, host.name, seconds, "and the leader" * bool(leader))
        if leader:
            leader.kill()
            leader.start()
        if fault in ("stop", "none"):
            host.thaw()
        {"kill": host.kill, "empty": host.kill, "stop": host.stop}.get(fault, int)()
        if fault == "empty":
            shutil.rmtree(host.dir)
        time.sleep(seconds * (fault != "none"))
        host.thaw() if fault in ("pause", "none") else start(host)
        until(lambda: host.ready() and not is_drained(host), 120)


def judge():
    spans = []
    for name, looks in LOOKS.items():
        answered = [each for each in looks if each[3]]
        for ready, alike in itertools.groupby(answered, lambda each: each[3] == 200):
            alike = list(alike)
            spans += [] if ready else [(alike[0][1], alike[-1][0], name)]
        last = None
        for each in answered:
            last = each if each[3] == 200 else last
            if each[4] == 503 and last and last[2] == each[2] and each[5] - last[0] < NOTICE:
                WRONG.append(("no notice", name, round(each[5] - last[0], 2)))
    for one, other in itertools.combinations(spans, 2):
        if (both := min(one[1], other[1]) - max(one[0], other[0])) > 0:
            WRONG.append(("away together", one[2], other[2], round(both, 2), round(now() - one[0])))
    return len(spans)


def scenario():
    signal.alarm(1200)
    c = Cluster("o", 3).wait()
    publish(c, "first")
    c.write({"op": "erase", "key": "u0"})
    c.cli("backup", "--to", DIR / "backup", quiet=True)
    live = publish(c, "second")
    hosts = [c.node(f"h{i}", "subscriber", *["--share", shm()] * (i % 2)) for i in range(4)]
    for host in hosts:
        must("the table", lambda: host.ready() and host.status().get("version") == live)
    for host in hosts:
        cap = int(1.2 * host.get("/v1/status")["memory_bytes"])
        host.stop()
        for folder in [host.dir, *host.flags[1:]]:
            shutil.rmtree(folder)
        host.flags += ["--memory-cap", cap, "--drain-notice", f"{NOTICE}s"]
        start(host)
    for host in hosts:
        background(look, host.wait())
    background(write, c), background(ambush, c, hosts)
    for number, kind in enumerate(ROUNDS):
        note("==", kind)
        RESTARTS.clear()
        if kind == "adopt":
            WRITING.clear()
            time.sleep(3)
            for origin in c.origins:
                origin.kill()
                shutil.rmtree(origin.dir)
            for origin in c.origins:
                origin.start("--await-restore")
            c.leader()
            c.cli("restore", "--from", DIR / "backup", "--erasures", DIR / "backup", quiet=True)
            c.cli("adopt", "--give-up")
            label, live = "first", 1
        else:
            before, live = LABELS[live], publish(c, label := f"build{number}" + f"/{LABELS[live]}" * (kind == "part"))
        if kind == "twice":
            live = publish(c, label := label + "b")
        if kind == "rollback":
            must("a host on it", lambda: any(h.status().get("version") == live for h in hosts), 120)
            must("the next drain", lambda: any(is_drained(h) and h.status().get("version") != live for h in hosts), 120)
            time.sleep(DICE.uniform(0, NOTICE + 1.5))
            live = json.loads(c.cli("rollback", "--json").stdout)["version"]
            label = LABELS[live] = before
        if not until(lambda: all(h.ready() and h.status().get("version") == live for h in hosts), 240, 0.5):
            return False, f"expected all to serve version {live}, got {[host.brief() for host in hosts]}"
        for host in hosts:
            rows = [json.loads(line) for line in host.call("/v1/dump")[1].splitlines()[1:]]
            if len(rows) != ROWS - 1 or any(
                row["tags"]["build"] != label_of(label, int(row["key"][1:])) for row in rows
            ):
                WRONG.append(("dump", host.name, kind, len(rows)))
    OVER.set()
    drains = judge()
    return not WRONG, f"expected {drains} drains in turn, with notice and right reads, got wrong: {WRONG[:8]}"


run(scenario)
