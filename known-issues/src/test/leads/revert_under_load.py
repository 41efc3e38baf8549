#!/usr/bin/env python3
"""Follows the runbook's "The tags look wrong" under load, with two bad writers, a merge among their changes, and the
leader killed in a revert. Every row on both hosts must equal a replay of the log without those writers.
"""
import json, random, threading, time

from rig import DIR, Cluster, background, file, must, run, table

ROWS = 200_000
stop, harming = threading.Event(), threading.Event()


def change(r, bad):
    key, x = f"u{int(r.paretovariate(1.1)) % ROWS if r.random() < 0.3 else r.randrange(ROWS + 1000)}", r.random()
    value = "junk" if bad else str(r.randrange(9))
    if x < 0.4:
        return {"op": "increment", "key": key, "name": "n", "by": 1000 if bad else 1}
    if x < 0.5:
        return {"op": "increment", "key": key, "name": "cap", "by": 50 if bad else 1, "ttl": "1h"}
    if x < 0.85:
        return {"op": "set_tags", "key": key, "tags": {r.choice(["consent", "seg", "t"]): value}}
    if x < 0.92:
        return {"op": "remove_tags", "key": key, "names": [r.choice(["seg", "consent"])]}
    if x < 0.96:
        return {"op": "put", "key": key, "tags": {"p": value}}
    if x < 0.999 or bad:
        return {"op": "delete", "key": key}
    return {"op": "erase", "key": f"erased{r.randrange(50)}"}


def write(c, name, bad, size):
    r, seq = random.Random(name), 1
    while not stop.wait(0.05):
        if not bad or harming.is_set():
            body = {"writer": name, "seq": seq, "changes": [change(r, bad) for _ in range(size)]}
            while (status := r.choice(c.origins).call("/v1/changes", body)[0]) != 200:
                if status == 403 or stop.wait(0.1):
                    return
            seq += 1


def replay(rows, changes):
    for each in changes:
        key, op = each.get("key"), each["op"]
        if op == "put":
            rows[key] = each["tags"]
        elif op in ("delete", "erase"):
            rows.pop(key, None)
        elif op == "set_tags":
            rows.setdefault(key, {}).update(each["tags"])
        elif op == "remove_tags":
            rows.get(key, {}).pop(each["names"][0], None)
        elif op == "increment":
            tags = rows.setdefault(key, {})
            tags[each["name"]] = str(int(tags.get(each["name"], 0)) + each["by"])


def main():
    c = Cluster("o", 3).wait()
    hosts = [c.node(f"s{i}", "subscriber") for i in (1, 2)]
    rows = {f"u{i}": {"consent": "yes" if i % 3 else "no", "n": "1", "seg": str(i % 50)} for i in range(ROWS)}
    c.publish(rows)
    kinds = [("good1", False, 50), ("good2", False, 50), ("etl", True, 400), ("etl2", True, 50)]
    writers = [background(write, c, *kind) for kind in kinds]
    time.sleep(4)
    since = int(time.time())
    harming.set()
    time.sleep(12)
    # What a writer overwrites while a job runs cannot be taken back.
    harming.clear()
    time.sleep(2)
    c.cli("cut", "--stamp", DIR / "job")
    cut = json.loads((DIR / "job/_stamp.json").read_text())["position"]
    scores = {f"u{i}": {"score": str(i)} for i in range(0, ROWS, 7)}
    c.cli("publish", file("scores.jsonl", table(scores)), "--stamp", DIR / "job", "--merge", "--wait")
    harming.set()
    time.sleep(6)

    c.cli("history", "u1", "--limit", 3)
    for name in ("etl", "etl2"):
        c.cli("writers", "block", name)
    leader = c.leader()
    threading.Timer(2, leader.kill).start()
    c.cli("revert", "--writer", "etl", "--since", since, "--wait", ok=False)
    must("the leader's death", lambda: leader.p.poll() is not None)
    leader.start().wait()
    for name in ("etl", "etl2"):
        c.cli("revert", "--writer", name, "--since", since, "--wait", ok=False)
    stop.set()
    for thread in writers:
        thread.join()

    # Only a copy has the reverted changes too.
    whole = c.leader().call("/v1/log?after=0&positions=true&copy=true", t=60)[1]
    log = [json.loads(line) for line in whole.splitlines()]
    good = [each for each in log if not each.get("writer", "").startswith("etl")]
    replay(rows, [each for each in good if each["position"] <= cut])
    replay(rows, [{"op": "set_tags", "key": key, "tags": tags} for key, tags in scores.items()])
    replay(rows, [each for each in good if each["position"] > cut])
    wrong = []
    for host in hosts:
        must("the host to be level", lambda: host.status()["position"] >= log[-1]["position"])
        got = {row["key"]: row["tags"] for row in map(json.loads, host.call("/v1/dump", t=60)[1].splitlines()[1:])}
        wrong += [
            (key, rows.get(key), got.get(key)) for key in rows.keys() | got.keys() if rows.get(key) != got.get(key)
        ]
    return not wrong, f"expected no wrong row without {len(log) - len(good)} bad changes, got {len(wrong)}: {wrong[:3]}"


run(main)
