#!/usr/bin/env python3
"""A host with a review holds the whole table. It restarts with half, takes version 2 by a delta, and is killed. Version 2 has a bad row in the other half.
Restarted with the whole table, it should veto that. --control: it does not run with half in between."""
import subprocess
import time
from rig import CONTROL, Cluster, DIR, ENV, FILL, HERE, PORTS, PROCS, TM, java, must, noise, note, run


def scenario():
    rows = {**FILL, **{f"pad{i}": {"a": noise(i, 100)} for i in range(5000)}}
    c = Cluster().wait()
    c.publish(rows)
    port = next(PORTS)
    key = next(
        k
        for k in FILL
        if subprocess.check_output([TM, "slice", k, "--of", "2"], env=ENV, text=True).split()[0].startswith("1")
    )

    def host(name, tables):
        log = DIR / f"{name}.log"
        with open(log, "w") as out:
            p = subprocess.Popen(
                [
                    *java(),
                    "-cp",
                    "out/cli/lib/*",
                    HERE / "Reviewer.java",
                    c.urls,
                    f"127.0.0.1:{port}",
                    DIR / "bidder",
                    tables,
                ],
                stdout=out,
                stderr=out,
            )
        PROCS.append(p)
        p.said = lambda: list(dict.fromkeys(line for line in log.read_text().splitlines() if line.endswith("bad rows")))
        return p

    p = host("first", "default")
    must("version 1", lambda: "serves version 1 with 0 bad rows" in p.said())
    time.sleep(3)
    p.terminate()
    p.wait()
    c.publish({**rows, key: {"bad": "1"}})
    if not CONTROL:
        p = host("half", "default:0/2")
        must("version 2", lambda: "serves version 2 with 0 bad rows" in p.said())
        time.sleep(0.5)
        p.kill()
        p.wait()
        note(p.said())
    p = host("whole", "default")
    must("a verdict", lambda: any("version 2" in line for line in p.said()))
    time.sleep(5)
    return (
        "serves version 2 with 1 bad rows" not in p.said(),
        f"expected the bad row to be reviewed and vetoed, got {p.said()}",
    )


run(scenario)
