#!/usr/bin/env python3
"""rolling_upgrade.py EARLIER_CHECKOUT. Moves a loaded cluster of that release to this one, a process at a time.

It has three origins, a relay, an agent, a host of a slice, two tables, a standby and its followers. The earlier release's attached reader
runs throughout. Each write adds 1 to two counters, so any read shows whether a write was torn, lost or doubled.
"""
import itertools
import json
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import rig
from rig import BASE, D, call, inc, must, ready

EARLIER = Path(sys.argv[1]).resolve()
sys.path.insert(0, str(EARLIER / "clients/python"))
import tidemark

OLD, NEW = str(EARLIER / "bin/tidemark"), rig.TM
TABLES, ORIGINS = ["default", "users"], ["o0", "o1", "o2"]
PORTS = {name: BASE + 5 * i for i, name in enumerate([*ORIGINS, "standby", "relay", "agent", "slice"])}
FOLLOWERS = [f"follow-{table}" for table in TABLES]
SLICE_OF_X = "3/4"
SHARED = Path(tempfile.mkdtemp(dir="/dev/shm"))
rig.cleanup.append(SHARED)
running, saved, done = {}, dict.fromkeys(TABLES, 0), threading.Event()


def urls(*names):
    return ",".join(f"http://127.0.0.1:{PORTS[name] + 2}" for name in names)


def start(name, release):
    rig.TM = release
    if name in FOLLOWERS:
        ends = ["--from", urls(*ORIGINS), "--origin", urls("standby"), "--reload"]
        running[name] = rig.spawn(name, [release, "follow", "--table", name.removeprefix("follow-"), *ends])
        return
    peers = ",".join(f"{origin}=127.0.0.1:{PORTS[origin]}" for origin in ORIGINS)
    role, *flags = {
        "standby": ["origin"],
        "relay": ["relay"],
        "agent": ["subscriber", "--table", "default", "--table", "users", "--share", SHARED],
        "slice": ["subscriber", *(word for table in TABLES for word in ["--table", f"{table}:{SLICE_OF_X}"])],
    }.get(name, ["origin", "--peers", peers, "--wave-interval", "200ms"])
    running[name] = rig.node(role, name, PORTS[name], *flags, origin=urls(*ORIGINS))


def command(release, *words, at=ORIGINS):
    rig.TM = release
    code, said = rig.cli(*words, origin=urls(*at))
    assert code == 0, f"{words}: {said}"


def publish(release, table, keys, *flags):
    build = D / f"build-{table}-{keys[0]}"
    command(release, "cut", "--stamp", build, "--table", table)
    (build / "rows.jsonl").write_text("".join(json.dumps({"key": key, "tags": {"n": "0"}}) + "\n" for key in keys))
    command(release, "publish", build, "--table", table, "--wait", *flags)
    command(release, "cut", "release", "--stamp", build, "--table", table)


def write(table):
    origins = itertools.cycle(ORIGINS)
    while not done.wait(0.02):
        body = {"writer": "w", "seq": saved[table] + 1, "changes": [inc("x"), inc("y")]}
        must("a write", lambda: call(PORTS[next(origins)], f"/v1/changes?table={table}", body)[0] == 200, 120)
        saved[table] += 1


def read(table):
    attached, last = tidemark.attach(str(SHARED), table), (0, 0)
    while not done.wait(0.02):
        with attached.view() as view:
            x, y = (int(row[b"n"]) for row in view.get_all(["x", "y"]))
            now = view.version, view.position
        assert x == y == now[1] / 2 and x <= saved[table] + 1, f"{table} has {x} and {y} at {now}"
        assert now[0] >= last[0] and now[1] >= last[1], f"{table} went from {last} to {now}"
        last = now
    return last[1] // 2


def read_slice(table):
    """Returns how often x has been incremented there, or None if it does not answer."""
    code, answer = call(PORTS["slice"], f"/v1/read?table={table}", {"keys": ["x"]})
    if code == 200:
        assert int(answer["rows"][0]["n"]) == answer["position"] / 2, f"the slice of {table} has {answer}"
        return answer["position"] // 2


def watch_slice(table):
    while not done.wait(0.02):
        read_slice(table)


def is_level(name, table, keys):
    rows = call(PORTS[name], f"/v1/read?table={table}", {"keys": ["x", "y", *keys]})[1].get("rows")
    return rows == [{"n": str(saved[table])}] * 2 + [{"n": "0"}] * len(keys)


def enabled(name, table):
    """Whether each feature is enabled."""
    return [each["enabled"] for each in call(PORTS[name], f"/v1/fleet?table={table}")[1].get("features", [])]


def roll():
    """Returns how many writes each table had when the new release's features were enabled."""
    for step, name in enumerate([*PORTS, *FOLLOWERS]):
        assert running[name].poll() is None, f"{name} has exited: {rig.tail(name)}"
        running[name].kill() if step % 2 else running[name].terminate()
        running[name].wait(60)
        start(name, NEW)
        if name in PORTS:
            must(name, lambda: ready(PORTS[name]), 120)
            publish(OLD if step % 3 == 1 else NEW, TABLES[step % 2], [name], "--changed-only")
        print(name, "is upgraded after", saved, flush=True)
    for name, table in itertools.product(["o0", "standby"], TABLES):
        must(f"the features of {table} on {name}", lambda: set(enabled(name, table)) == {True}, 120)
    before = dict(saved)
    must("more writes", lambda: all(saved[table] > before[table] + 200 for table in TABLES), 120)
    # Its log now has whole batches and then excerpts.
    running["slice"].kill()
    running["slice"].wait(60)
    assert list((D / "slice").rglob("*_*.????????????????.log")), "the slice has stored no excerpts"
    start("slice", NEW)
    return before


def main():
    for name in [*ORIGINS, "standby"]:
        start(name, OLD)
    must("the origins", lambda: all(ready(PORTS[name]) for name in running), 120)
    must("its features", lambda: all(set(enabled(name, "default")) == {True} for name in running))
    for cluster in ORIGINS, ["standby"]:
        command(OLD, "table", "create", "users", at=cluster)
    for table in TABLES:
        publish(OLD, table, ["x", "y", *map(str, range(1000))])
    for name in ["relay", "agent", "slice", *FOLLOWERS]:
        start(name, OLD)
    must("the fleet", lambda: all(map(ready, PORTS.values())), 120)

    with ThreadPoolExecutor(6) as pool:
        writers, readers = pool.map(write, TABLES), pool.map(read, TABLES)
        watchers = pool.map(watch_slice, TABLES)
        try:
            time.sleep(2)
            upgraded = roll()
        finally:
            done.set()
        list(writers), list(watchers)
        for table, seen in zip(TABLES, readers):
            assert seen > upgraded[table], f"the reader of {table} stopped at {seen}"

    for table, name in itertools.product(TABLES, [*ORIGINS, "agent", "standby"]):
        built = list(PORTS)[TABLES.index(table) :: 2]
        must(f"exactly the saved writes of {table} on {name}", lambda: is_level(name, table, built))
    for table in TABLES:
        must(f"the saved writes of {table} on the slice", lambda: read_slice(table) == saved[table])
    return True, f"every node has exactly the saved writes: {saved}"


rig.run(main)
