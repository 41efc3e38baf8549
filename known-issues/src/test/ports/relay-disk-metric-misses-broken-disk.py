"""A relay whose disk is broken has tidemark_disk_problem 0, so TidemarkDiskLow never fires.

The relay's own ext4 volume is shut down, so that every write fails with EIO, while changes flow. With --control
the disk stays sound, and the metric must agree with that. Needs the right to mount a loop device."""
import fcntl
import os
import struct
import subprocess
import time
from rig import CONTROL, run

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def test(c):
    origin, relay = c.origins[0], c.relays[0]
    relay.dir.mkdir()
    image = c.dir / "relay.img"
    for command in (
        ["truncate", "-s", "300M", image],
        ["mkfs.ext4", "-q", "-m0", image],
        ["mount", "-o", "loop", image, relay.dir],
    ):
        subprocess.run(command, check=True)
    c.undo.append(lambda: subprocess.run(["umount", relay.dir]))
    c.up({"k": {"a": "b"}})
    time.sleep(3)
    if not CONTROL:
        volume = os.open(relay.dir, os.O_RDONLY)
        fcntl.ioctl(volume, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(volume)
    seen = set()
    for seq in range(1, 100):
        origin.call(
            "/v1/changes",
            {"writer": "w", "seq": seq, "changes": [{"op": "put", "key": "k", "tags": {"a": os.urandom(2000).hex()}}]},
        )
        time.sleep(0.2)
        metrics = dict(
            l.rsplit(" ", 1) for l in relay.call("/metrics")[1].decode().splitlines() if l.startswith("tidemark_disk")
        )
        free = float(metrics["tidemark_disk_free_bytes"]) / float(metrics["tidemark_disk_total_bytes"])
        seen.add(free < 0.1 or float(metrics["tidemark_disk_problem"]) == 1)
    reason = relay.json("/v1/status")["reason"]
    if not CONTROL and not reason:
        raise RuntimeError("the relay never met its broken disk")
    return (
        (True in seen) != CONTROL,
        "that the condition of TidemarkDiskLow holds exactly if the disk is broken",
        f"tidemark_disk_problem {metrics['tidemark_disk_problem']} and {free:.0%} free, with the reason {reason and reason[:33]!r}",
    )


run(test, relays=1)
