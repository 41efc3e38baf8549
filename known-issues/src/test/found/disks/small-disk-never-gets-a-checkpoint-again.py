"""A subscriber with 2.2 C of disk never writes a checkpoint again after one rewrite, and keeps an erased row on its disk.

nodes.md promises that "A subscriber also works with only 2.2 C of disk", and erasure.md that an erased row leaves every disk.
--control gives it the full 4 C + 0.5 M.
"""
from disks import files, small, unmounting

import os

from rig import CONTROL, Cluster, Node, js, must, noise, note, put, run, until

ROWS, KEY = int(os.environ.get("ROWS", 20000)), "user-who-asked-to-be-erased"


def scenario():
    c = Cluster("o", 1, "--log-retention", os.environ.get("RETENTION", "30s")).wait()
    build = lambda night: {KEY: {"a": "1"}, **{f"u{i}": {"a": noise((night, i), 1000)} for i in range(ROWS)}}
    sizes = js(c.publish(build(1), "--json").stdout)
    C, M = sizes["snapshot_bytes"], sizes["memory_bytes"]
    host = small(Node(c, "host", "subscriber"), 4 * C + M / 2 if CONTROL else 2.2 * C).start().wait()
    night, first = build(2), max(host.dir.rglob("chunks/*"), key=lambda f: f.stat().st_size)
    for n in range(0, ROWS * 3 // 10, 100):  # The day's changes.
        c.write(*[put(f"u{i}", {"a": noise(("day", i), 1000)}) for i in range(n, n + 100)])
    c.publish(night, "--force", t=250)
    erased = c.write({"op": "erase", "key": KEY})
    note("C is", C, "and after the rewrite the host has", files(host))

    def retention_has_passed():
        c.write(put("tick", {"a": "1"}))
        return (
            c.o.get("/v1/status").get(
                "log_after", js(c.cli("status", "--json", quiet=True, ok=False).stdout).get("log_after", 0)
            )
            >= erased
        )

    must("the origins to drop the erasure from their log", retention_has_passed, 120, 2)
    clean = until(
        lambda: c.write(put("tick", {"a": "1"})) and not host.status().get("reason") and not first.exists(), 75, 3
    )
    note(host.brief(), files(host), c.cli("check", ok=False, quiet=True).said)
    return bool(clean), (
        f"expected a host with no problem and no erased key on its disk; got the reason {host.status().get('reason')!r}, "
        f"and the first night's snapshot, which has the key, is {'still there' if first.exists() else 'gone'}"
    )


run(unmounting(scenario))
