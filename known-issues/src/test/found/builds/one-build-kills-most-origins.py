"""Three origins with heaps of 100 MB get a build with 2.4 million tag names, which one can make and none can load.
A build that runs its origin out of heap goes to no other, so at least two origins must live. The control's rows share 200 names."""

import json
import time

from rig import CONTROL, Cluster, DIR, FILL, JVM, T0, must, note, run, spawn, table, until


def scenario():
    c = Cluster("o", 3, start=False)
    for o in c.origins:
        o.env = {"TIDEMARK_JAVA_OPTS": JVM.replace("-Xmx512m", "-Xmx100m")}
        o.start()
    c.wait().publish(FILL, at=0)
    with open(build := DIR / "wide.jsonl", "w") as out:
        out.write(table(FILL))
        for i in range(12_000):
            out.write(
                json.dumps({"key": f"wide{i}", "tags": {f"t{7 if CONTROL else i}-{j}": "1" for j in range(200)}}) + "\n"
            )
    dead = lambda: [o for o in c.origins if o.p.poll() is not None]
    # Its builder can die before the others have a copy. A supervisor then restarts that, and a scheduler tries again.
    while True:
        command = spawn("publish", "publish", build, "--at", 0, "--id", "night", "--force=size", "--origin", c.urls)
        must("the end of the publish", lambda: command.poll() is not None, 150)
        until(lambda: len(dead()) > 1, 15)
        note(command.said()[-260:], [o.name for o in dead()])
        if len(dead()) != 1 or time.monotonic() - T0 > 170:
            break
        dead()[0].start().wait()
    return len(dead()) <= 1, f"expected at most one origin to be down at once, got {[o.name for o in dead()]}"


run(scenario)
