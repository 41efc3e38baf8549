#!/usr/bin/env python3
"""A reader has the shared folder as a bind mount, as in a container. The agent is started afresh as the manual says: stop it, delete the directory, start it.
The reader stays on the deleted files. Runs in a mount namespace of its own. --control: only the folder's contents are deleted."""
import os, subprocess, sys

if not os.environ.get("RIG_INSIDE"):
    unshare = ["unshare", "--mount", "--propagation", "private"]
    if subprocess.run(["sh", "-c", " ".join(unshare) + " true"]).returncode:
        print("expected a mount namespace, got none")
        sys.exit(2)
    os.environ["RIG_INSIDE"] = "1"
    os.execvp("unshare", [*unshare, sys.executable, *sys.argv])
from pathlib import Path
from rig import CONTROL, Cluster, DIR, FILL, Reader, must, put, run, shm, until


def scenario():
    c = Cluster().wait()
    c.publish({**FILL, "budget": {"is": "old"}})
    share = shm() / "tables"
    agent = c.node("agent", "subscriber", "--share", share).wait()
    (mount := DIR / "mounted").mkdir()
    subprocess.run(["mount", "--bind", "-o", "ro", share, mount], check=True)
    try:
        reader = Reader(mount)
        must("a row", lambda: reader.get("budget").get("row"))
        agent.stop()
        for f in share.iterdir():
            f.unlink()
        if not CONTROL and "delete the directory," in Path("docs/attaching.md").read_text():
            share.rmdir()
        agent.start().wait()
        c.write(put("budget", {"is": "new"}))
        return (
            until(lambda: reader.get("budget").get("row") == {"is": "new"}, 30),
            f"expected the agent's current row, got {reader.get('budget')}",
        )
    finally:
        subprocess.run(["umount", "-l", mount])


run(scenario)
