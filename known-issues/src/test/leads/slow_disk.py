#!/usr/bin/env python3
"""Hosts restart on a disk that is too slow to give back their log, whole and with slices, and with the origin away at
first. Each read must fit its position. Run it as root under `unshare --mount`, with /dev/fuse and loop devices."""
import json, math, random, subprocess, sys, time

from rig import DIR, Cluster, background, inc, must, noise, note, put, run, until

sys.path.append(".")
from audit.disks import Disk

KEYS, WRITE = [f"u{i}" for i in range(100)], 200


def scenario():
    c, wrong, disk, dice = Cluster("o", 1).wait(), [], Disk(DIR / "disk", paced=True), random.Random(1)
    c.publish({key: {"n": "0"} for key in KEYS}, at=0)
    hosts = []
    for name, table in ("whole", "default"), ("half", "default:0/2"):
        hosts.append(host := c.node(name, "subscriber", "--table", table))
        host.kill()
        host.dir = disk.folder / name
        host.start().wait()

    def write():
        while True:
            c.write(*map(inc, KEYS), *(put(f"x{i}", {"a": noise(dice.random(), 500)}) for i in range(WRITE - 100)))
            time.sleep(0.03)

    def look(host):
        while True:
            code, text = host.call("/v1/dump", t=2)
            if code == 200:
                head, *rows = map(json.loads, text.splitlines())
                if {row["tags"]["n"] for row in rows if "n" in row["tags"]} != {str(head["position"] / WRITE)[:-2]}:
                    wrong.append((host.name, head))
            time.sleep(0.2)

    background(write), [background(look, host) for host in hosts]
    try:
        for pace, table, away in (
            (5, "default:0/2", 0),
            (1, "default:0/4", 0),
            (2, "default:1/2", 8),
            (0, "default:1/2", 0),
        ):
            time.sleep(12)
            [host.kill() for host in hosts]
            subprocess.run(["umount", disk.folder], check=True)  # So that nothing stays cached.
            disk.mount()
            hosts[1].flags[1] = table
            away and c.o.pause()
            [host.start() for host in hosts]
            must("the ports", lambda: all(host.status() for host in hosts), step=0.01)
            disk.pace(pace)
            time.sleep(away)
            c.o.thaw()
            level = lambda: all(h.ready() and h.status().get("position", 0) >= head for h in hosts)
            head, t0 = c.head(), time.monotonic()
            note(
                pace,
                "operations a second:",
                until(level, 30),
                round(time.monotonic() - t0),
                *(h.brief() for h in hosts),
            )
            disk.pace(math.inf)
            must("recovery", level, 60)
    finally:
        disk.pace(math.inf)
        [host.kill() for host in hosts]
        subprocess.run(["umount", disk.folder])
    return not wrong, f"expected each dump to fit its position, got wrong: {wrong[:3]}"


run(scenario)
