#!/usr/bin/env python3
"""A driver that outlives its jobs calls publish() of examples/spark/publish_from_executors.py on real Spark. One part's command is killed, so the job fails.
The driver corrects its rows, and calls it again with the same --id. The table must then hold one job's rows, and only those of a job that said it had published.
--control kills nothing, and the first job stops before it reaches publish()."""

import os
import signal
import time

from rig import CONTROL, Cluster, must, note, run, until
from sparks import Driver

ROWS = 2000


def scenario():
    c = Cluster().wait()
    c.publish({f"user-{i}": {"from": "yesterday", "n": str(i)} for i in range(ROWS)})
    spark = Driver(
        c,
        f"""
for job in ["first", "second"][{int(CONTROL)}:]:
    rows = spark.range({ROWS}).selectExpr("concat('user-', id) as key", "map('from', '" + job + " job', 'n', cast(id as string)) as tags")
    attempt(job, rows, 2, ["--id", "nightly-2027-01-05", "--at", "0", "--force=content"])
    sys.stdin.readline()
""",
    )
    try:
        if not CONTROL:
            os.kill(
                must(
                    "the second part",
                    lambda: next((pid for pid, (_, part) in spark.uploads().items() if part == "2/2"), None),
                    120,
                    0.02,
                ),
                signal.SIGKILL,
            )
            first = spark.hear()
            if first["ok"]:
                row = must("the version", lambda: (row := c.o.row("user-7"))["from"] != "yesterday" and row, 30)
                return row["from"] == "first job", f"expected the rows of the job that outlived the kill, got {row}"
            time.sleep(8)
            note(
                "the first job failed, and 8 s later these parts still run:",
                [part for _, part in spark.uploads().values()],
            )
            spark.tell()
        second = spark.hear()
        note(
            "the second job:",
            "published" if second["ok"] else "failed: " + second["error"].rpartition("RuntimeError")[2][:200],
        )
        until(lambda: not spark.uploads(), 30)
        time.sleep(3)
        got = [
            row["from"]
            for row in c.o.read(*(f"user-{i}" for i in range(1000)))["rows"]
            + c.o.read(*(f"user-{i}" for i in range(1000, ROWS)))["rows"]
        ]
    finally:
        spark.close()
    counts, right = {each: got.count(each) for each in sorted(set(got))}, "second job" if second["ok"] else "yesterday"
    return (
        counts == {right: ROWS},
        f"expected all rows from {right}, as the second job {'published' if second['ok'] else 'failed too'}, got {counts}",
    )


run(scenario)
