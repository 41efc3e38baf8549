"""The table has grown, so tonight's job writes five parts where the last wrote four, and the last file is lost
on its way. The stamp is the one that `cut --stamp` wrote, which has no `rows`. No saved row may leave the table unnoticed
: the build must be refused, or the rows must stay. The control has all five files."""

import json

from jobs import cut, line, served
from rig import CONTROL, Cluster, file, lines, put, run


def parts(name, rows, stamp, lost=0):
    items = list(rows.items())
    for i in range(len(items) // 1000 - lost):
        file(f"{name}/part-{i:05}.jsonl", lines(line(*item) for item in items[1000 * i : 1000 * i + 1000]))
    return file(f"{name}/_stamp.json", json.dumps(stamp)).parent


def scenario():
    c = Cluster().wait()
    c.cli(
        "publish", parts("first", {f"u{i}": {"a": str(i)} for i in range(4000)}, {"position": 0}), "--wait", quiet=True
    )
    host = c.node("host", "subscriber").wait()
    c.write(*(put(f"u{i}", {"a": str(i)}) for i in range(4000, 5000)))
    stamp, rows = cut(c, "input")
    c.cli("publish", parts("night", rows, stamp, lost=0 if CONTROL else 1), "--wait", ok=CONTROL)
    gone = served(c, host, *rows).count(None)
    return gone == 0, f"expected all {len(rows)} rows or a refusal, got {gone} rows gone"


run(scenario)
