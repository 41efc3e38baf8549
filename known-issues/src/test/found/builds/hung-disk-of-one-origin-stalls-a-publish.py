"""The disk of the follower that has taken a build hangs. The other two origins are healthy, and go on saving writes.
If an origin fails, `publish` tries again elsewhere, so the build must be published within 150 s, or the command must at least
end and say so. In the control the disk hangs for five seconds."""

import os
import subprocess
import threading
import time
from pathlib import Path

from rig import CONTROL, Cluster, DIR, HERE, Link, file, noise, note, put, run, spawn, table, until

ROWS = {f"p{i}": {"a": noise(i, 400)} for i in range(100_000)}


def scenario():
    subprocess.run(["gcc", "-shared", "-fPIC", "-O1", "-o", DIR / "hang.so", HERE / "hang.c", "-ldl"], check=True)
    c = Cluster("o", 3, start=False)
    for o in c.origins:
        o.env = {"LD_PRELOAD": str(DIR / "hang.so"), "HANG_FLAG": f"{o.dir}.hangs", "HANG_DIR": f"{o.dir}/"}
        o.start()
    c.wait().publish(ROWS, at=0)
    build = file("night/rows.jsonl", table({k: {"a": v["a"][::-1]} for k, v in ROWS.items()})).parent
    c.cli("cut", "--stamp", build, quiet=True)
    uploading = threading.Event()
    builders = []

    def watch(origin):
        def on_data(data, asking):
            if asking and b"/end?" in data[:200] and not builders:
                builders.append(origin)
                Path(origin.env["HANG_FLAG"]).touch()
                uploading.set()
            return data

        return Link(origin.port + 2, on_data).url

    command = spawn("publish", "publish", build, "--origin", ",".join(map(watch, c.origins)))
    if not uploading.wait(120):
        raise RuntimeError("no upload ended: " + command.said())
    if CONTROL:
        time.sleep(5)
        os.remove(builders[0].env["HANG_FLAG"])
    healthy = next(o for o in c.origins if o is not builders[0])
    until(lambda: command.poll() is not None, 150)
    code, _ = healthy.call("/v1/changes", {"writer": "app", "seq": 1, "changes": [put("k", {"a": "1"})]}, t=30)
    note(command.said()[-500:], "| a write got", code)
    if code != 200:
        raise RuntimeError(f"the healthy origins answered a write with {code}")
    status = command.poll()
    return (
        status is not None,
        f"expected the publish to end within 150 s, got the exit status {status} and last: {command.said().splitlines()[-1]}",
    )


run(scenario)
