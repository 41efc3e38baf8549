"""A table is moved with `table place` off an origin whose disk is small, and then grows. The origin keeps none of its chunks, and the servers have room.
A second build is published, and the table must still be readable as it was a few seconds before. With --control the table is created placed."""
import os, subprocess, sys

if not os.environ.get("OWN_MOUNTS"):
    command = ["unshare", "--mount", "--propagation", "private"]
    if subprocess.run([*command, "true"]).returncode:
        print("expected the right to make a mount namespace, got none")
        sys.exit(2)
    os.execvpe("unshare", [*command, sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})

import base64

import shutil
import time

from placed import await_idle, servers
from rig import CONTROL, Cluster, js, must, note, run


def scenario():
    c = Cluster("o", 1, "--disk-reserve", "200MiB", start=False)
    c.o.dir.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", c.o.dir], check=True)
    try:
        c.o.start().wait()
        servers(c, 3)
        await_idle(c, 3)
        c.create("users", *["--placed"] * CONTROL)
        if not CONTROL:
            c.cli("table", "place", "users")
        rows = {f"u{i}": {"a": base64.b64encode(os.urandom(6000)).decode()} for i in range(3000)}
        c.publish(rows, name="users")
        # Leaves the origin 40 MB above its reserve, which is about two snapshots.
        with open(c.o.dir / "ballast", "wb") as f:
            os.posix_fallocate(f.fileno(), 0, shutil.disk_usage(c.o.dir).free - (240 << 20))
        time.sleep(3)
        then = int(time.time()) - 1
        past = lambda: js(c.o.call(f"/v1/history/read?at_time={then}", {"keys": ["u7"]}, table="users", t=30)[1])
        must("the past", lambda: past().get("tags") == rows["u7"], 30)
        c.publish({"u7": {"a": "new"}}, "--changed-only", "--force", name="users")
        c.publish({k: {"a": base64.b64encode(os.urandom(6000)).decode()} for k in rows}, "--force", name="users")
        time.sleep(10)
        note("chunks at the origin:", sum(f.stat().st_size for f in c.o.dir.rglob("*.chunks")), "bytes")
        answer = past()
        held = answer.get("tags") == rows["u7"]
        return held, f"expected the row as it was {time.time() - then:.0f} s ago, got {'it' if held else answer}"
    finally:
        subprocess.run(["umount", "-l", c.o.dir])


run(scenario)
