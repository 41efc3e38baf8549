"""A host with memory for one version and 2.2 C of disk stays on the old version for good.

Promises: nodes.md, "A subscriber that may be drained needs only M" and "also works with only 2.2 C of disk".
--control gives it the full 4 C + 0.5 M of disk.
"""
from disks import files, small, unmounting

import base64, os, time

from rig import CONTROL, Cluster, Node, background, file, js, note, put, run, table, until

ROWS = int(os.environ.get("ROWS", 60000))
LARGE = {"TIDEMARK_JAVA_OPTS": "-Xmx2g"}


def value():
    return {"v": base64.b64encode(os.urandom(750)).decode()}


def scenario():
    c = Cluster("o", 1, start=False)
    c.o.env = LARGE
    c.o.start().wait()
    build = lambda: {f"u{i}": value() for i in range(ROWS)}
    sizes = js(c.publish(build(), "--json", env=LARGE, t=300).stdout)
    C, M = sizes["snapshot_bytes"], sizes["memory_bytes"]
    host = Node(c, "host", "subscriber", "--memory-cap", f"{int(1.4 * M / 1e6)}MB", "--drain-notice", "1s")
    small(host, 4 * C + M / 2 if CONTROL else 2.2 * C).start().wait()
    changed = min(ROWS * 25 // 100, int(os.environ.get("CHANGED", ROWS)))
    for n in range(0, changed, 100):  # The day's changes.
        c.write(*[put(f"u{i}", value()) for i in range(n, n + 100)])
    note("C is", C, "and before the rewrite the host has", files(host))

    def trickle():
        while True:
            c.write(put("tick", {"t": str(time.time())}))
            time.sleep(0.2)

    night, at = build(), c.head()
    background(trickle)
    c.cli("publish", file("night.jsonl", table(night)), "--at", at, "--force", env=LARGE, t=300, quiet=True)
    taken = until(lambda: host.status().get("version") == 2 and host.ready(), 120, 1)
    note(host.brief(), files(host), c.versions(), c.cli("check", ok=False, quiet=True).said)
    return bool(taken), f"expected the host to serve version 2 within 120 s; got {host.brief()}"


run(unmounting(scenario))
