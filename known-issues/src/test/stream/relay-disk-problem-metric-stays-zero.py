"""R29, S10. A relay's disk breaks (its ext4 is shut down, so every write fails; as root) while changes flow and no table is on its way.
Its metric disk_problem, on which deploy/prometheus/alerts.yaml alerts, must become 1. --control: the disk stays sound, and it must be 0."""
import fcntl
import os
import struct
import subprocess
import time
from lab import CONTROL, run, sh, until


def test(lab):
    lab.up([lab.origin("o")])
    lab.publish(1000)
    relay, image = lab.relay("r"), lab.dir / "disk.img"
    relay.dir.mkdir()
    sh("truncate", "-s", "200M", image)
    sh("mkfs.ext4", "-q", image)
    sh("mount", "-o", "loop", image, relay.dir)
    lab.undo.append(lambda: subprocess.run(["umount", relay.dir]))
    lab.up([relay])
    lab.trickle()
    time.sleep(5)
    assert os.path.ismount(relay.dir)
    if not CONTROL:
        fd = os.open(relay.dir, os.O_RDONLY)
        fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 0))
        os.close(fd)  # EXT4_IOC_SHUTDOWN
    until(lambda: relay.metric("disk_problem") == 1, 20)
    got, want = relay.metric("disk_problem"), 0 if CONTROL else 1
    return (
        got == want,
        f"expected disk_problem {want}; got {got:.0f}, with disk_free_bytes {relay.metric('disk_free_bytes')} and the status's reason {relay.status().get('reason')!r}",
    )


run(test)
