"""CHANGELOG: a subscriber's "veto of a lost version does not hit the build that takes the number".
The host is away while the origins go back and a good build takes the number, and returns during its rollout.
AWAY=killed restarts it, where the default thaws it. HEARD=1 lets the origins roll back after the veto first."""
import os
import signal
import time
from pathlib import Path

from copieslib import Node, js, must, note, run, until


def test(c):
    lib = "lib" if Path("lib").is_dir() else "out/cli/lib"
    listen, gate = f"127.0.0.1:{next(c.ports)}", c.dir / "gate"
    java = f"{os.environ['JAVA_HOME']}/bin/java" if "JAVA_HOME" in os.environ else "java"
    source = Path(__file__).with_name("VetoingHost.java")
    start = lambda: c.spawn(
        "host", "-Xmx256m", "-cp", f"{lib}/*", source, c.urls, listen, c.dir / "host", gate, tm=java
    )
    states = lambda: {v["version"]: v["state"] for v in js(c.o.call("/v1/versions")[1])["versions"]}
    c.start()
    c.publish({"a": {"build": "first"}}, 0)
    relay = Node(c, "relay", "relay").start()
    must("the relay", relay.live)
    time.sleep(4)
    host = start()
    must("the host", lambda: "serves 1" in c.said("host"))
    time.sleep(2)
    c.copy("monday")
    c.publish({"a": {"build": "bad"}}, 0, "--one-wave")
    must("the review", lambda: "reviewing" in c.said("host"))
    if "HEARD" not in os.environ:
        c.o.kill()
    gate.touch()
    must("the veto", lambda: ("serves 3" if "HEARD" in os.environ else "vetoing") in c.said("host"))
    time.sleep(1)
    killed = os.environ.get("AWAY") == "killed"
    host.send_signal(signal.SIGKILL if killed else signal.SIGSTOP)
    c.go_back("monday")
    slow = Node(c, "slow", "subscriber").start()  # It keeps the rollout open.
    must("another host", slow.live)
    time.sleep(2)
    slow.pause()
    c.publish({"a": {"build": "good"}}, 0, "--one-wave")
    start() if killed else host.send_signal(signal.SIGCONT)
    note(states())
    until(lambda: states()[2] != "rolling", 10)
    slow.resume()
    must("the rollout's end", lambda: states()[2] != "rolling")
    held = states()[2] == "live"
    return held, f"{'held' if held else 'BROKEN'}: {states()} {js(c.o.call('/v1/rollout?version=2')[1]).get('note')}"


run(test, origins=1)
