#!/usr/bin/env python3
"""A list of ids has one id twice, as Spark's collect_list gives it. A Kafka record's list has a null, which the same list in Parquet may have.
Each id becomes an empty tag, so nothing is in doubt: the build must publish, and the records must be saved. --control has neither."""


from broker import Site
from plain import CONTROL, run, until
import parquet

TWICE, GAP = ([17, 18], [17, 18]) if CONTROL else ([17, 18, 17], [17, None, 18])
RIGHT = {"seg:17": "", "seg:18": ""}


def main(rig):
    site = Site(rig)
    file = parquet.write(rig.dir / "night.parquet", {"key": ["other", "built"], "segments": [[1], TWICE]})
    done = rig.cli("publish", file, "--at", 0, "--prefix", "segments=seg:", "--force=size", "--wait")
    print(done.stderr.strip().replace(f"{rig.dir}/", "")[-200:])
    site.kafka.create("segments")
    site.connect("segments", {"op": "set_tags", "key": "${id}", "tags": {"seg:${segments:each}": ""}})
    for key, ids in (("twice", TWICE), ("gap", GAP)):
        last = site.kafka.send("segments", None, {"id": key, "segments": ids})
    until("the records", lambda: site.offset("segments") == last)
    print([each["message"] for each in site.aside()])
    rows = dict(zip(("built", "twice", "gap"), site.rows("built", "twice", "gap")))
    return all(row == RIGHT for row in rows.values()), f"expected {RIGHT} in three rows, got {rows}"


run(main)
