#!/usr/bin/env python3
"""An agent is stopped with SIGTERM and does not come back, as after a bad deploy. Its bidders keep reading a frozen table.
--control: it is killed instead."""
import shutil, subprocess, tempfile, time
from rig import CONTROL, ENV, Node, Site, run, until


def main(rig):
    site = Site(rig)
    site.write({"op": "put", "key": "user-17", "tags": {"seg:auto": "0.8"}})
    shared = tempfile.mkdtemp(dir="/dev/shm")
    rig.undo.append(lambda: shutil.rmtree(shared, ignore_errors=True))
    agent = Node(rig, "subscriber", "agent", ["--share", shared]).start().await_ready()
    until("the agent's report", lambda: len(site.get("/v1/fleet")["subscribers"]) == 2)
    shutil.copytree("clients", rig.dir / "clients")
    subprocess.run(["make", "-s", "-C", rig.dir / "clients/c"], check=True, capture_output=True, timeout=120)
    bidder = rig.spawn(
        "bidder",
        [
            "python3",
            "-u",
            "-c",
            f"""
import sys, time, tidemark
users = tidemark.attach({shared!r})
for _ in range(3000):
    with users.view() as view:
        print(view.get("user-17"), "at a staleness of", view.staleness_ms, "ms")
    time.sleep(0.1)
""",
        ],
        env={**ENV, "PYTHONPATH": str(rig.dir / "clients/python")},
    )
    until("the bidder's first read", lambda: "seg:auto" in rig.said("bidder"))
    time.sleep(3)
    agent.kill() if CONTROL else agent.stop()
    site.write({"op": "erase", "key": "user-17"})
    warned = until(None, lambda: rig.cli("check").returncode in (1, 2), 150, 5)
    read = rig.said("bidder").splitlines()[-2]
    serving = bidder.poll() is None and "seg:auto" in read
    return (
        warned or not serving,
        f"expected `check` to warn of a frozen table that is still read, got {rig.cli('check').stdout.strip()[:80]!r}, while the bidder reads the erased row as {read}",
    )


run(main)
