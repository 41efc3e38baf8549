"""Helpers for the scripts on history, reverts and restrictions."""
import itertools, json, re, time
from rig import DIR, FILL, Cluster, js, lines, must

SEQS, NAMES = {}, itertools.count()


def start(rows, name="o", origins=1, *flags):
    """A cluster with these rows and some filler as its first version, once it keeps its past."""
    c = Cluster(name, origins, *flags).wait()
    rows = {**FILL, **rows}
    c.publish(rows, "--expect-rows", len(rows), at=0)
    must("the past to be kept", lambda: c.o.call("/v1/history", {"keys": ["u1"]})[0] == 200)
    return c


def second():
    """Waits for the next second to begin, and returns it."""
    time.sleep(1.05 - time.time() % 1)
    return int(time.time())


def send(c, writer, *changes, table=None):
    seq = SEQS.get((c.name, table, writer), 0) + 1
    code, out = c.send({"writer": writer, "seq": seq, "changes": changes}, table)
    if code != 200:
        raise RuntimeError(out)
    SEQS[c.name, table, writer] = seq
    return out["last"]


def tags(key, **values):
    return {"op": "set_tags", "key": key, "tags": values}


def settle(c):
    must("the newest version to be live", lambda: c.versions()[-1][1] == "live")


def cut(c):
    folder = DIR / f"job{next(NAMES)}"
    c.cli("cut", "--stamp", folder, quiet=True)
    return folder


def exported(c, folder):
    return [json.loads(line) for line in c.cli("export", "--stamp", folder, quiet=True).stdout.splitlines()]


def finish(c, folder, rows, *flags, **more):
    """Publishes a job's lines, and releases its cut."""
    (folder / "rows.jsonl").write_text(lines(rows))
    r = c.cli("publish", folder, "--wait", *flags, **more)
    c.cli("cut", "release", "--stamp", folder, quiet=True)
    return r


def revert(c, writer, since, *flags):
    """The command's result, with .report and the keys that it .names."""
    r = c.cli("revert", "--writer", writer, "--since", since, "--wait", "--json", *flags, ok=False)
    r.report = js(r.stdout).get("revert") or {}
    told = json.dumps({k: v for k, v in js(r.stdout).items() if k != "tags"}) + r.stderr
    r.names = lambda key: bool(re.search(rf"\b{re.escape(key)}\b", told))
    return r


class Feed:
    """A continuous feed over HTTP, with two sources."""

    def __init__(s, c, name):
        s.c, s.name, s.ends = c, name, {f"{name}-0": -1, f"{name}-1": -1}
        if c.o.call("/v1/feeds/proof", {"feed": name, "ends": s.ends})[0] != 200:
            raise RuntimeError("the feed was not declared")

    def send(s, partition, change):
        """One try. Returns the status."""
        source = f"{s.name}-{partition}"
        offset = s.ends[source] + 1
        body = {"source": source, "after": offset - 1, "through": offset, "changes": [{**change, "offset": offset}]}
        code = s.c.o.call("/v1/changes", body)[0]
        s.ends[source] += code == 200
        return code
