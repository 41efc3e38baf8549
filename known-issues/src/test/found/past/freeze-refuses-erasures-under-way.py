#!/usr/bin/env python3
"""A service shares one `Writer` between its counters and its erasures, and gives each erasure as a write of its own. The operator freezes
the table's writes a few times. No freeze stops an erasure that is sent alone, so none may get `table_frozen`.
--control: the writer sends only the erasures."""
import collections, subprocess, time
from pastlib import start
from rig import CONTROL, ENV, HERE, PROCS, java, note, run


def main():
    c = start({}, "o", 3)
    program = [*java(), "-cp", "out/cli/lib/*", HERE / "Eraser.java", c.urls, "erase" if CONTROL else "count,erase"]
    p = subprocess.Popen(
        program, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True, env=ENV
    )
    PROCS.append(p)
    if p.stdout.readline().strip() != "started":
        raise RuntimeError("the writer did not start")
    for _ in range(6):
        time.sleep(1)
        c.cli("table", "freeze", "default", "--writes", "--reason", "test", quiet=True)
        c.cli("table", "unfreeze", "default", quiet=True)
    outcomes = dict(line.split() for line in p.communicate("\n", 120)[0].splitlines())
    counts = collections.Counter((key.split("-")[0], outcome) for key, outcome in outcomes.items())
    note(dict(counts))
    refused = counts["erase", "table_frozen"]
    return (
        not refused,
        f"expected no erasure to be refused by six freezes, got {refused} refused and {counts['erase', 'saved']} saved",
    )


run(main)
