#!/usr/bin/env python3
"""attaching.md says to mount the shared directory read-only in the bidders' containers, and, to start afresh, to "stop the agent,
delete the directory, and start the agent again". --control: only the files in it are deleted. It needs the right to make a mount namespace."""
import shutil, subprocess, tempfile
from pathlib import Path
from rig import CONTROL, ENV, Node, Site, run, until

BIDDER = """
import sys, time, tidemark
users = tidemark.attach(sys.argv[1])
for _ in range(3000):
    try:
        with users.view() as view:
            print(view.get("user-17"), "at a staleness of", view.staleness_ms, "ms")
    except tidemark.NotReadyError:
        print("not ready")
    time.sleep(0.1)
"""


def main(rig):
    site = Site(rig)
    site.write({"op": "put", "key": "user-17", "tags": {"seg:auto": "0.8"}})
    memory = Path(tempfile.mkdtemp(dir="/dev/shm"))
    rig.undo.append(lambda: shutil.rmtree(memory, ignore_errors=True))
    shared, mounted = memory / "tidemark", rig.dir / "mounted"
    mounted.mkdir()
    agent = Node(rig, "subscriber", "agent", ["--share", shared]).start().await_ready()
    shutil.copytree("clients", rig.dir / "clients")
    subprocess.run(["make", "-s", "-C", rig.dir / "clients/c"], check=True, capture_output=True, timeout=120)
    rig.spawn(
        "bidder",
        [
            "unshare",
            "-m",
            "sh",
            "-c",
            'mount --bind -o ro "$0" "$1" && exec python3 -u -c "$2" "$1"',
            shared,
            mounted,
            BIDDER,
        ],
        env={**ENV, "PYTHONPATH": str(rig.dir / "clients/python")},
    )
    until("the bidder's first read", lambda: "seg:auto" in rig.said("bidder"))
    agent.stop()
    if CONTROL or "stop the agent, delete the directory" not in Path("docs/attaching.md").read_text():
        for file in shared.iterdir():
            file.unlink()
    else:
        shutil.rmtree(shared)
    agent.start().await_ready()
    site.write({"op": "erase", "key": "user-17"})
    until("the agent to apply the erasure", lambda: agent.read("user-17")["rows"] == [None])

    def read():
        return rig.said("bidder").splitlines()[-2]

    gone = until(None, lambda: "seg:auto" not in read(), 40)
    return (
        bool(gone),
        f"expected the bidder to see the erasure or an error, got {read()}, with `check` exiting {rig.cli('check').returncode}",
    )


run(main)
