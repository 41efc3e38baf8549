"""A host has staged version 2 ahead of its wave, and is frozen. The origins go back, and another build takes the number.
The host must switch to that one, and a canary that serves the lost one must not count as serving it."""
import time

from copieslib import Node, js, must, note, run, until


def test(c):
    c.wave = "60s"
    c.start()
    c.publish({"a": {"build": "first"}}, 0)
    hosts = [Node(c, f"b{i}", "subscriber").start() for i in range(6)]
    must("the hosts", lambda: all(b.live() for b in hosts))
    c.copy("monday")
    c.publish({"a": {"build": "lost"}}, 0)
    canary = must("the canary", lambda: next((b for b in hosts if b.status()["version"] == 2), None))
    hosts.remove(canary)
    time.sleep(8)
    for b in hosts + [canary]:
        b.pause()
    c.wave = "1s"
    c.go_back("monday")
    canary.resume()
    must("its report", lambda: canary.name.encode() in c.o.call("/v1/fleet")[1])
    c.publish({"a": {"build": "rival"}}, 0)
    rollout = lambda: js(c.o.call("/v1/rollout")[1])
    if counted := until(lambda: (r := rollout()).get("serving") and r, 5):
        return False, f"BROKEN: the host on the lost version counts as serving its rival: {counted}"
    note(rollout())
    for b in hosts:
        b.resume()
    seen = set()

    def switched():
        builds = {b.read("a")["rows"][0]["build"] for b in hosts}
        seen.update(builds)
        return builds == {"rival"}

    held = until(switched, 40) and "lost" not in seen
    return held, "held" if held else f"BROKEN: saw {seen}: {[b.brief() for b in hosts]} {rollout()}"


run(test, origins=1)
