#!/usr/bin/env python3
"""Two jobs, `east` and `west`, upload the parts of one build. While the origins copy it to each other, an operator blocks `west`, and sees no new version after the answer.
Once a block has been answered, nothing that it stops may be published. With --control the operator blocks `east`, which has part 1."""

import time

from rig import CONTROL, Cluster, file, must, noise, note, run, spawn, table, until

ROWS, BLOCKED = 20_000, "east" if CONTROL else "west"


def scenario():
    c = Cluster("o", 3, "--bulk-budget", "1MB").wait()
    c.publish({f"u{i}": {"score": "old"} for i in range(ROWS)}, at=0)
    must("writers to be named", lambda: c.o.call("/v1/history", {"keys": ["u1"]})[0] == 200)
    jobs = []
    for part, name in enumerate(("east", "west")):
        rows = file(
            f"{name}.jsonl", table({f"u{i}": {"score": name, "pad": noise(i, 2000)} for i in range(part, ROWS, 2)})
        )
        flags = [
            "--part",
            f"{part + 1}/2",
            "--id",
            "night",
            "--at",
            0,
            "--expect-rows",
            ROWS,
            "--writer",
            name,
            "--force",
        ]
        jobs.append(spawn(name, "publish", rows, *flags, "--origin", c.urls))
    leader = c.leader()
    others = [o for o in c.origins if o is not leader]
    stored = lambda o: sum(f.stat().st_size for f in o.dir.rglob("*") if f.is_file())
    start = [stored(o) for o in others]
    must("the copying", lambda: any(stored(o) - was > 8e6 for o, was in zip(others, start)), step=0.3)
    c.cli("writers", "block", BLOCKED, "--reason", "wrong scores")
    answered, seen = time.monotonic(), [v["version"] for v in leader.get("/v1/versions")["versions"]]
    if seen != [1]:
        raise RuntimeError("the build was published before the block")
    published = (
        until(lambda: len(c.versions()) > 1 or all(job.poll() is not None for job in jobs), 120)
        and len(c.versions()) > 1
    )
    late = time.monotonic() - answered
    for job in jobs:
        note(job.wait(120), job.said()[-300:])
    time.sleep(3)
    score = c.o.row("u1")["score"]
    got = (
        f"version 2 {late:.0f} s after the block was answered, and u1 has the score from `{score}`"
        if published
        else "none"
    )
    return not published and score == "old", f"expected no new version after the block of `{BLOCKED}`, got {got}"


run(scenario)
