"""A table's writes are frozen, and its leader stalls as a `Writer` sends an increment. The other two origins are healthy.
`UnavailableException` comes only at the timeout, from untrusted certificates or for lack of memory, so the caller must get
a refusal, which says that it can send the increment again. In the control the leader does not stall."""

import subprocess

from jobs import start
from rig import CONTROL, ENV, HERE, PROCS, java, run


def scenario():
    c, host = start(origins=3)
    program = [*java(), "-cp", "out/cli/lib/*", HERE / "Frozen.java", c.urls]
    PROCS.append(
        writer := subprocess.Popen(
            program, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True, env=ENV
        )
    )

    def write():
        print(file=writer.stdin, flush=True)
        millis, outcome = writer.stdout.readline().strip().split(" ", 1)
        return int(millis), outcome

    if any(write()[1] != "saved" for _ in range(5)):
        raise RuntimeError("a plain write failed")
    c.cli("table", "freeze", "default", "--writes", "--reason", "a test", quiet=True)
    CONTROL or c.leader().pause()
    millis, outcome = write()
    early = "UnavailableException" in outcome and millis < 25_000
    return not early, f"expected a refusal, or a wait of 30 s, got after {millis} ms: {outcome[:240]}"


run(scenario)
