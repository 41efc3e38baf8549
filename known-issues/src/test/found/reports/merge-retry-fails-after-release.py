#!/usr/bin/env python3
"""A scheduler runs `publish --merge --id` again after the build went live and its cut was released, as the manual's job does.
With the same id, rows and stamp, the command must report the version that was already published. --control does the same with --changed-only."""


from rig import CONTROL, Cluster, DIR, FILL, file, inc, run, table


def scenario():
    c = Cluster().wait()
    c.publish(FILL)
    c.write(inc("u1"))
    c.cli("cut", "--stamp", f"{DIR}/scores/", quiet=True)
    file("scores/rows.jsonl", table({"u2": {"a": "2", "score": "0.7"}}))
    c.write(inc("u3"))
    publish = lambda **more: c.cli(
        "publish",
        DIR / "scores",
        "--changed-only" if CONTROL else "--merge",
        "--id",
        "scores-10h",
        "--wait",
        quiet=True,
        **more,
    )
    publish()
    c.cli("cut", "release", "--stamp", f"{DIR}/scores/", quiet=True)
    again = publish(ok=False)
    return (
        again.returncode == 0 and len(c.versions()) == 2,
        f"expected exit 0 and two versions, got exit {again.returncode} and {len(c.versions())}: {again.said[-150:]}",
    )


run(scenario)
