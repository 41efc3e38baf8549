"""What these scripts share."""

import ctypes
import ctypes.util
import os
import subprocess
import time

from rig import put


def second():
    """Waits for the next second to begin, and returns it."""
    time.sleep(1.05 - time.time() % 1)
    return int(time.time())


def as_writer(c, writer, seq, *changes, table=None):
    code, out = c.send({"writer": writer, "seq": seq, "changes": changes}, table)
    if code != 200:
        raise RuntimeError(out)


def set_tags(key, **values):
    return {"op": "set_tags", "key": key, "tags": values}


def churn(c, megabytes, table=None):
    """Overwrites a few rows with so much that cannot be compressed."""
    for _ in range(megabytes):
        c.write(*(put(f"churn{i}", {"pad": os.urandom(15_000).hex()}) for i in range(35)), table=table)


def snapshot_of(c, version, table=None):
    """The position of the version's snapshot."""
    found = [v for v in c.o.get("/v1/versions", table).get("versions", []) if v["version"] == version]
    return found[0].get("snapshot") if found else None


def fresh_snapshots(c, version):
    return sum(o.p.said().count(f"version {version}: fresh snapshot") for o in c.origins)


def own_mounts():
    """Lets this script mount small disks that nobody else sees. It needs root. Call it before any thread starts."""
    if ctypes.CDLL(None).unshare(0x20000) or subprocess.run(["mount", "--make-rprivate", "/"]).returncode:
        raise RuntimeError("this needs a mount namespace of its own")


def small_disk(folder, options):
    folder.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", folder], check=True)


def unmounting(scenario, folder):
    def whole():
        try:
            return scenario()
        finally:
            subprocess.run(["umount", "-l", folder], capture_output=True)

    return whole
