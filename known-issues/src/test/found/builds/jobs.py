"""What the scripts on builds share. A row is {name: value} or {name: (value, deadline)}, and None deletes it."""

import json
import time

from rig import Cluster, DIR, FILL, file, lines, must


def line(key, row):
    if row is None:
        return {"key": key, "deleted": True}
    tags = {n: t if isinstance(t, tuple) else (t, None) for n, t in row.items()}
    expires = {n: t[1] for n, t in tags.items() if t[1]}
    return {"key": key, "tags": {n: t[0] for n, t in tags.items()}, **({"expires": expires} if expires else {})}


def publish(c, name, rows, stamp, *flags, ok=True):
    f = file(f"{name}-build/rows.jsonl", lines(line(k, r) for k, r in rows.items()))
    file(f"{name}-build/_stamp.json", json.dumps(stamp))
    return c.cli("publish", f.parent, "--wait", *flags, ok=ok, quiet=ok)


def start(rows={}, *flags, origins=1):
    """A cluster with a first table, and a host that serves it."""
    c = Cluster("o", origins, *flags).wait()
    publish(c, "first", {**FILL, **rows}, {"position": 0})
    return c, c.node("host", "subscriber").wait()


def cut(c, name):
    """Takes a cut and exports it, as the manual's job does. Returns its stamp and its rows."""
    c.cli("cut", "--stamp", DIR / name, quiet=True)
    c.cli("export", "--stamp", DIR / name, "--output", DIR / name / "rows.jsonl", quiet=True)
    rows = {}
    for row in map(json.loads, (DIR / name / "rows.jsonl").read_text().splitlines()):
        ends = row.get("expires", {})
        rows[row["key"]] = {n: (v, ends[n]) if n in ends else v for n, v in row.get("tags", {}).items()}
    return json.loads((DIR / name / "_stamp.json").read_text()), rows


def served(c, host, *keys):
    """The host's rows, once it has the origins' head and their newest version."""
    head, version = c.leader().get("/v1/status")["head"], max(v for v, state in c.versions() if state == "live")
    must("the host", lambda: (s := host.status()).get("position", -1) >= head and s.get("version") == version)
    return must("a read", lambda: host.read(*keys).get("rows"))


def sleep_past(second):
    time.sleep(max(0, second + 1.2 - time.time()))
