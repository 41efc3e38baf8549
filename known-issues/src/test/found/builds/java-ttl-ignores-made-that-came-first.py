"""A Java writer sends events that are 20 hours old, with `madeAt(t).withTtl(24h)`. A ttl counts from `made`,
so both tags must end four hours from now, or the change must be refused. The control calls the two methods in the other order."""

import subprocess
import time

from rig import CONTROL, Cluster, ENV, FILL, HERE, java, js, must, note, run


def scenario():
    c = Cluster().wait()
    c.publish(FILL, at=0)
    host = c.node("host", "subscriber").wait()
    made = int(time.time()) - 20 * 3600
    order = "ttl-first" if CONTROL else "made-first"
    program = [*java(), "-cp", "out/cli/lib/*", HERE / "Made.java", c.urls, str(made), order]
    wrote = subprocess.run(program, capture_output=True, text=True, timeout=150, env=ENV)
    if wrote.returncode:
        raise RuntimeError(wrote.stderr[-700:])
    note(wrote.stdout)
    head = c.head()
    must("the host", lambda: host.status().get("position", -1) >= head)
    answer = host.read("user", expires=True)
    note(answer)
    dump = [js(line) for line in host.call("/v1/dump")[1].splitlines()]
    ends = next((row.get("expires", {}) for row in dump if row.get("key") == "user"), {})
    if len(ends) + wrote.stdout.count("refused") != 2:
        raise RuntimeError(f"two tags were sent, and the host has {ends}")
    hours = {name: round((end - made) / 3600, 1) for name, end in ends.items()}
    return all(h == 24 for h in hours.values()), f"expected each tag to end 24 h after it was made, got {hours}"


run(scenario)
