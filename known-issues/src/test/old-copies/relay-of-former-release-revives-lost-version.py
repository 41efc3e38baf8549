"""The origins go back to copies that lack a publish, and are upgraded. A relay then starts on the folder that 0.3.0 left it.
A host on the lost version must stay stale. FORMER=path/to/bin/tidemark names that release; without it this one makes the folders."""
import os
import time

from copieslib import NEW, Node, must, run


def test(c):
    c.tm = os.environ.get("FORMER", NEW)
    c.start()
    c.publish({"a": {"build": "first"}}, 0)
    c.copy("monday")
    relay, host = Node(c, "relay", "relay").start(), Node(c, "b1", "subscriber").start()
    must("the fleet", lambda: relay.live() and host.live())
    for _ in range(2):
        c.publish({"a": {"build": "lost"}}, 0, "--wait")
    for node in (host, relay):
        node.p.terminate()
        node.p.wait()
    relay.save("old")
    c.tm = NEW
    c.go_back("monday")
    relay.start()
    host.start()
    must("the fork", lambda: host.ready() and "adopt" in (host.status()["reason"] or ""))
    must("the relay", lambda: host.status()["upstream"] == "relay")
    c.o.pause()  # So the host hears the relay before the relay hears an origin.
    relay.kill()
    relay.back("old")
    relay.start()
    end = time.monotonic() + 20
    while time.monotonic() < end:
        if (read := host.read("a"))["staleness_ms"] is not None:
            return False, f"BROKEN: a lost version was never current in this process, yet: {read}"
        time.sleep(0.02)
    return True, "held"


run(test, origins=1)
