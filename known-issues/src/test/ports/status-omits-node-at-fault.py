"""`status` does not give the reason of a live subscriber that reports a problem, as it is not among the "worst".

One subscriber of four has a full disk, and `status --worst 1` is asked ten times. In a fleet of thousands the
default of 5 almost never shows it. With --control `--worst 4` lists all. Needs the right to mount a tmpfs."""
import os
import subprocess
import time
from rig import CONTROL, must, run


def test(c):
    sick, origin = c.subs[-1], c.origins[0]
    sick.dir.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", sick.dir], check=True)
    c.undo.append(lambda: subprocess.run(["umount", sick.dir]))
    c.up({"k": {"a": "b"}})
    subprocess.run(["dd", "if=/dev/zero", f"of={sick.dir}/ballast", "bs=4k"], capture_output=True)
    numbers = iter(range(1, 10**6))

    def warned():
        change = {"op": "put", "key": "k", "tags": {"a": os.urandom(4000).hex()}}
        origin.call("/v1/changes", {"writer": "w", "seq": next(numbers), "changes": [change]})
        return any("space" in s["reason"] for s in origin.json("/v1/fleet")["subscribers"])

    shown = 0
    for _ in range(10):
        must("the report", warned)
        text = c.cli("status", "--worst", 4 if CONTROL else 1)[1]
        shown += "space" in text
        time.sleep(1)
    print(text)
    return shown >= 9, "the one node at fault first, with its reason", f"its reason in {shown} of 10 runs"


run(test, subscribers=4)
