#!/usr/bin/env python3
"""A job writes four Parquet parts from data frames. In one, `segments` is a list of doubles, as one empty NumPy array among the ids makes it; in the others it is a list of integers.
One column of one build must have one meaning: every row gets its `segments:ID` tags, or the build is refused. --control has integers in all four."""


from rig import CONTROL, Cluster, DIR, run
import parquet


def night(name, odd):
    for part in range(4):
        kind, users = float if part == odd else int, range(part * 500, part * 500 + 500)
        parquet.write(
            DIR / name / f"part-{part}.parquet",
            {
                "key": [f"user-{i}" for i in users],
                "city": ["Lyon"] * 500,
                "segments": [[kind(17), kind(100 + i % 50)] if i % 100 else [] for i in users],
            },
        )
    return DIR / name


def scenario():
    c = Cluster().wait()
    c.cli("publish", night("monday", None), "--at", 0, "--wait", quiet=True)
    done = c.cli("publish", night("tuesday", None if CONTROL else 2), "--at", 0, "--wait", ok=CONTROL)
    rows = [
        row
        for first in (0, 1000)
        for row in c.o.read(*(f"user-{i}" for i in range(first, first + 1000) if i % 100))["rows"]
    ]
    lacking = [row for row in rows if "segments:17" not in row]
    return (
        not lacking,
        f"expected segments:17 in all {len(rows)} rows or a refusal, got exit {done.returncode} and {len(lacking)} rows without it {lacking[:1] or ''}",
    )


run(scenario)
