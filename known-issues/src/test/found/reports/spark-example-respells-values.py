#!/usr/bin/env python3
"""One Parquet file is published twice: by `publish --tags-column tags`, and by examples/spark/publish_from_executors.py on real Spark.
Its map has binary values, and then doubles. Both ways must give the same tags, or the example must refuse. --control has text values."""


from rig import CONTROL, Cluster, DIR, note, run
from sparks import Driver

MAPS = (
    {"text": "map('model', 'v7', 'seen', '3')"}
    if CONTROL
    else {
        "binary": "map('model', cast('v7' as binary))",
        "double": "map('seen', cast(3 as double), 'score', cast(0.0005 as double))",
    }
)


def scenario():
    c = Cluster().wait()
    for kind in MAPS:
        c.create(kind + "-direct"), c.create(kind + "-spark")
    spark = Driver(
        c,
        f"""
for kind, tags in {MAPS!r}.items():
    spark.range(50).selectExpr("concat('user-', id) as key", tags + " as tags").coalesce(1).write.parquet("{DIR}/" + kind)
    attempt(kind, spark.read.parquet("{DIR}/" + kind).select("key", "tags"), 2, ["--table", kind + "-spark", "--id", "night", "--at", "0", "--wait"])
""",
    )
    wrong = []
    try:
        for kind in MAPS:
            job = spark.hear()
            c.cli(
                "publish",
                DIR / kind,
                "--tags-column",
                "tags",
                "--table",
                kind + "-direct",
                "--at",
                0,
                "--wait",
                quiet=True,
            )
            right, got = c.o.row("user-7", kind + "-direct"), job["ok"] and c.o.row("user-7", kind + "-spark")
            note(kind, right, got or job["error"][:300])
            if CONTROL and not job["ok"]:
                raise RuntimeError(job["error"])
            if job["ok"] and got != right:
                code, out = c.send(
                    {
                        "writer": "w",
                        "seq": 1,
                        "changes": [{"op": "increment", "key": "user-7", "name": "seen", "by": 1}],
                    },
                    kind + "-spark",
                )
                note("an increment of seen then gets", code, out)
                wrong.append(f"{got} for {right}")
    finally:
        spark.close()
    return not wrong, f"expected the tags that publish reads from the same file, got {'; '.join(wrong) or 'those'}"


run(scenario)
