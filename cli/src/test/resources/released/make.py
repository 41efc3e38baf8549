#!/usr/bin/env python3
"""Has release 0.2.0 write all that ReleaseTwoNightsTest opens.

    make.py CHECKOUT FIRST_PORT

It writes site-9d193e5a.tgz beside itself: the folders of three origins, a subscriber and a standby, all killed; two
backups and a list of erasures; a cut's stamp with its export; a followed file; and facts.json.
"""

import json
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

TIDEMARK, FIRST_PORT = f"{sys.argv[1]}/bin/tidemark", int(sys.argv[2])
PORTS = {name: FIRST_PORT + 10 * n for n, name in enumerate(["origin-1", "origin-2", "origin-3", "standby", "bidder"])}
ORIGINS = list(PORTS)[:3]
# A bookmark belongs to a full path, so the test puts the file back here.
FOLLOWED = Path("/tmp/tidemark-9d193e5a-lines.jsonl")
running = []


def url(name):
    return f"http://127.0.0.1:{PORTS[name] + 2}"


def call(name, path, body=None):
    data = None if body is None else json.dumps(body).encode()
    with urllib.request.urlopen(url(name) + path, data) as answer:
        return json.load(answer)


def until(condition):
    for _ in range(600):
        try:
            if condition():
                return
        except OSError:
            pass
        time.sleep(0.1)
    raise TimeoutError


def spawn(*arguments):
    running.append(subprocess.Popen([TIDEMARK, *arguments], cwd=root, stderr=subprocess.DEVNULL))
    return running[-1]


def node(role, name, *flags):
    folder, own = ("standby/origin-1", "origin-1") if name == "standby" else (name, name)
    ports = [f"--listen=127.0.0.1:{PORTS[name]}", f"--http=127.0.0.1:{PORTS[name] + 2}"]
    spawn(role, f"--dir={folder}", f"--name={own}", *ports, *flags)


def start(retention):
    peers = ",".join(f"{name}=127.0.0.1:{PORTS[name]}" for name in ORIGINS)
    for name in ORIGINS:
        node("origin", name, f"--peers={peers}", "--wave-interval=0s", f"--log-retention={retention}")
    until(lambda: all(call(name, "/v1/status")["ready"] for name in ORIGINS))


def kill():
    while running:
        running[-1].kill()
        running.pop().wait()


def run(*arguments, at="origin-1"):
    return subprocess.check_output([TIDEMARK, *arguments, f"--origin={url(at)}"], text=True, cwd=root)


def write(**fields):
    until(lambda: call("origin-1", "/v1/changes", fields))


def add(key, **more):
    return {"op": "increment", "key": key, "name": "n", "by": 1, **more}


def head():
    return call("origin-1", "/v1/status")["head"]


def publish(night):
    rows = [{"key": f"user-{n}", "tags": {"night": night}} for n in range(200)]
    (root / "table.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))
    run("publish", "table.jsonl", f"--at={head()}", "--force", "--wait")


def rows():
    return run("export", f"--at={head()}").splitlines()


with tempfile.TemporaryDirectory() as folder:
    root = Path(folder)
    try:
        # With a short retention an erasure soon makes Raft take snapshots, so the journals hold both kinds of record.
        start("4s")
        publish("1")
        write(writer="clerk", seq=1, changes=[{"op": "erase", "key": "user-1"}, add("clerk")])
        write(source="tags-0", identity="topic", after=-1, through=0, changes=[add("tags", offset=0)])
        time.sleep(12)
        kill()

        start("48h")
        node("subscriber", "bidder", f"--origin={url('origin-1')}")
        node("origin", "standby", "--wave-interval=0s")
        publish("2")
        unusable = [{"offset": 2, "error": "bad_change", "value": "not a change"}]
        write(source="tags-0", identity="topic", after=0, through=2, changes=[add("tags", offset=1)], unusable=unusable)
        write(writer="clerk", seq=2, changes=[add("clerk")])
        (root / "lines.jsonl").write_text(3 * (json.dumps(add("lines")) + "\n"))
        FOLLOWED.write_bytes((root / "lines.jsonl").read_bytes())
        goal = head() + 3
        follower = spawn("write", "--follow", FOLLOWED, "--name=lines", f"--origin={url('origin-1')}")
        until(lambda: head() == goal)
        follower.kill()
        FOLLOWED.unlink()

        run("cut", "--stamp=input", "--for=30d")
        run("export", "--stamp=input", "--output=input/rows.jsonl")
        until(lambda: call("standby", "/v1/status")["ready"])
        run("follow", f"--from={url('origin-1')}", "--until-end", at="standby")
        until(lambda: call("bidder", "/v1/status")["position"] == goal)
        run("backup", "--to=backup")
        run("backup", "--to=rescue", f"--subscriber={url('bidder')}")
        run("backup", "--to=list", "--only-erasures")
        facts = {"log_id": call("origin-1", "/v1/status")["log_id"], "backed_up": rows()}

        write(writer="clerk", seq=3, changes=[add("clerk")])
        until(lambda: call("bidder", "/v1/status")["position"] == goal + 1)
        facts |= {"head": head(), "rows": rows()}
        (root / "facts.json").write_text(json.dumps(facts))
        time.sleep(3)
    finally:
        kill()
    archive = Path(__file__).resolve().with_name("site-9d193e5a.tgz")
    subprocess.check_call(["tar", "czSf", archive, "--owner=0", "--group=0", "-C", root, "."])
