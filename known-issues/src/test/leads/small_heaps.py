#!/usr/bin/env python3
"""Commands move a table that is larger than their heap of 256 MB, as in a container of 1 GB on a machine of 64 cores.
--control gives them four cores."""
import hashlib, json, os

import rig
from rig import CONTROL, DIR, Cluster, noise, note, run

ROWS, PARTS = int(os.environ.get("ROWS", 320_000)), 64
SMALL = f"-Xms64m -Xmx256m -XX:ActiveProcessorCount={4 if CONTROL else 64} -Djava.io.tmpdir={DIR}"
rig.ENV["TIDEMARK_JAVA_OPTS"] = f"-Xms256m -Xmx1500m -Djava.io.tmpdir={DIR}"


def job(name, tag):
    (DIR / name).mkdir(exist_ok=True)
    for part in range(PARTS):
        with open(DIR / name / f"part-{part:05}.jsonl", "w") as out:
            for i in range(part, ROWS, PARTS):
                print(json.dumps({"key": f"u{i}", "tags": {tag: noise((tag, i), 1000)}}), file=out)
    return DIR / name


def scenario():
    c, wrong = Cluster("o", 1).wait(), []

    def small(cluster, *words):
        answer = cluster.cli(*words, ok=False, quiet=True, env={"TIDEMARK_JAVA_OPTS": SMALL})
        note(*words, "->", answer.returncode, answer.said[-300:] if answer.returncode else "")
        wrong.extend([" ".join(map(str, words[::2]))] * bool(answer.returncode))

    def digest(cluster):
        small(cluster, "export", "--at", 0, "--output", DIR / "export.jsonl")
        with open(DIR / "export.jsonl", "rb") as rows:
            return sum(int(hashlib.md5(row).hexdigest(), 16) for row in rows)

    small(c, "publish", job("first", "a"), "--at", 0)
    c.cli("cut", "--stamp", DIR / "scores", quiet=True)
    small(c, "publish", job("scores", "b"), "--merge", "--force=size", "--wait")
    small(c, "backup", "--to", DIR / "backup")
    restored, standby = Cluster("p", 1, "--await-restore"), Cluster("q", 1, "--await-restore")
    small(restored, "restore", "--from", DIR / "backup")
    small(standby, "follow", "--from", c.urls, "--until-end")
    wrong += ["other rows"] * (len({digest(each) for each in (c, restored, standby)}) > 1)
    return not wrong, f"expected every command to pass, got failures of {wrong}"


run(scenario)
