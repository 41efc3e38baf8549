"""While a rollout is held, `check` says OK over subscribers that report a problem.

A version is published with --hold, and then the disk of a subscriber that is no canary fills. With --control the
rollout is resumed and ends first. Needs the right to mount a tmpfs."""
import os
import subprocess
import time
from rig import CONTROL, must, note, run, until


def test(c):
    for sub in c.subs:
        sub.dir.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", sub.dir], check=True)
        c.undo.append(lambda d=sub.dir: subprocess.run(["umount", d]))
    table = lambda build: {f"u{i}": {"t": f"{build}-{i}"} for i in range(1000)}
    c.up(table(1))
    origin = c.origins[0]
    c.publish(table(2), "--hold")
    canary = must("a canary", lambda: next((s for s in c.subs if s.json("/v1/status").get("version") == 2), None))
    sick = next(s for s in c.subs if s is not canary)
    if CONTROL:
        assert c.cli("rollout", "resume")[0] == 0
        must(
            "the rollout", lambda: origin.json("/v1/fleet")["version"] == 2 and sick.json("/v1/status")["version"] == 2
        )
    time.sleep(3)
    subprocess.run(["dd", "if=/dev/zero", f"of={sick.dir}/ballast", "bs=4k"], capture_output=True)
    numbers = iter(range(1, 10**6))

    def reason():
        change = {"op": "set_tags", "key": "u1", "tags": {"x": os.urandom(4000).hex()}}
        origin.call("/v1/changes", {"writer": "w", "seq": next(numbers), "changes": [change]})
        return next(s["reason"] for s in origin.json("/v1/fleet")["subscribers"] if s["name"] == sick.name)

    said = must("the subscriber to report its disk", lambda: (r := reason()) and "space" in r and r)
    codes = []
    for _ in range(5):
        until(lambda: reason() and None, 3)
        code, line = c.cli("check")
        note(code, line, "| its reason:", reason())
        codes.append(code)
    return (
        1 in codes,
        "exit 1, as a node reports a problem",
        f"exits {codes} ('{line}') while {sick.name} reports '{said[:70]}'",
    )


run(test, subscribers=2)
