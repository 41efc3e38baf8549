"""O25: an origin whose disk hangs says that it is not ready, and why. o3 has four cores, and the cluster 20 named tables.
Writes and syncs of o3's files then hang. In the control the cluster has one named table."""
import os
import subprocess
import time
from rig import CONTROL, must, now, run

ONE = [{"op": "increment", "key": "k", "name": "n", "by": 1}]


def scenario(c):
    o1, o2, o3 = c.origins
    o3.env = {
        "LD_PRELOAD": c.shim("hangdisk.c"),
        "HANG_PATH": f"{o3.dir.resolve()}/",
        "HANG_SWITCH": str(c.dir / "hang"),
    }
    o3.prefix = ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[:4]))]
    c.up()
    tables = [f"t{i}" for i in range(1 if CONTROL else 20)]
    for t in tables:
        must("a table", lambda: o1.call(f"/v1/tables/{t}?builds=false", b"", t=20)[0] in (200, 409))
    must("the tables", lambda: all(o3.read("k", table=t)[0] == 200 for t in tables))
    (c.dir / "hang").touch()
    end = now() + 25
    while now() < end:
        for t in tables:
            assert c.save(ONE, t, [o1, o2])
        time.sleep(0.2)
    got = {
        path: o3.call(path, t=10)[0] or "no answer in 10 s"
        for path in ("/healthz", "/readyz", "/v1/status", "/metrics")
    }
    if dump := os.environ.get("DUMP"):
        subprocess.run(f"{dump} {o3.p.pid}", shell=True)
    return (
        all(isinstance(v, int) for v in got.values()) and got["/readyz"] == 503,
        f"expected 503 from /readyz and an answer from the rest, got {got}",
    )


run(scenario)
