"""Several clusters in one rig.Site."""
import json
import subprocess
import time
from rig import TM, call, enc, must


class Cluster:
    def __init__(c, s, name, n=3, *flags, start=True):
        c.s, c.name, c.flags = s, name, flags
        c.ports = {f"{name}{i + 1}": s.port() for i in range(n)}
        c.https = [p + 2 for p in c.ports.values()]
        c.urls = ",".join(f"http://127.0.0.1:{p}" for p in c.https)
        if start:
            for o in c.ports:
                c.start(o)

    def start(c, o, *more):
        port, peers = c.ports[o], ",".join(f"{n}=127.0.0.1:{p}" for n, p in c.ports.items())
        return c.s.spawn(
            o,
            [
                TM,
                "origin",
                "--dir",
                c.s.dir / o / "d",
                "--name",
                o,
                "--listen",
                f"127.0.0.1:{port}",
                "--http",
                f"127.0.0.1:{port + 2}",
                *(("--peers", peers) if len(c.ports) > 1 else ()),
                *(() if "--wave-interval" in c.flags else ("--wave-interval", "300ms")),
                *c.flags,
                *more,
            ],
        )

    def ready(c):
        must("origins " + c.name, lambda: all(call(p, "/readyz")[0] == 200 for p in c.https), 120)
        return c

    def kill(c):
        for o in c.ports:
            c.s.procs[o].kill()
        for o in c.ports:
            c.s.procs[o].wait()

    def tool(c, name, *words, **k):
        return c.s.spawn(name, [TM, *words, "--origin", c.urls], **k)

    def cli(c, *words, t=120):
        p = c.tool("cli", *words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        out = p.communicate(timeout=t)[0]
        return p.returncode, out.decode().strip()

    def ok(c, *words, **k):
        code, out = c.cli(*words, **k)
        if code:
            raise RuntimeError(f"{words}: {out}")
        return out

    def ask(c, path, body=None):
        return must(path, lambda: next((a for p in c.https for code, a in [call(p, path, body)] if code == 200), None))

    def rows(c, *keys):
        return c.ask("/v1/read", {"keys": keys})["rows"]

    def count(c, key):
        return int((c.rows(key)[0] or {}).get("n", 0))

    def sources(c):
        return {x["name"]: x for x in c.ask("/v1/sources")["sources"]}

    def offset(c, name):
        return c.sources().get(name, {}).get("offset")

    def head(c):
        return c.ask("/v1/cursors")["cursors"]["position"]

    def versions(c):
        return c.ask("/v1/versions")["versions"]

    def states(c):
        return {v["version"]: v["status"] if "status" in v else v["state"] for v in c.versions()}

    def live(c):
        return next((n for n, st in c.states().items() if st == "live"), None)

    def write(c, *changes):
        return c.ask("/v1/changes", {"writer": f"w{time.monotonic_ns()}", "seq": 1, "changes": changes})

    def file(c, rows):
        f = c.s.dir / f"table-{time.monotonic_ns()}.jsonl"
        f.write_text("".join(enc({"key": k, "tags": t}) + "\n" for k, t in rows.items()))
        return f

    def publish(c, rows, *flags, at=0):
        return c.ok("publish", c.file(rows), "--at", at, *flags)

    def export(c):
        f = c.s.dir / f"export-{time.monotonic_ns()}.jsonl"
        at = c.ask("/v1/cuts", {})["position"]
        c.ok("export", "--at", at, "--output", f)
        return at, {r["key"]: r["tags"] for r in map(json.loads, f.read_text().splitlines())}

    def follow(c, other, *flags, name="follower"):
        return c.tool(name, "follow", "--from", other.urls, *flags)

    def level(c, other):
        must("level", lambda: c.offset("tidemark.followed") == other.head() and c.live())

    def subscriber(c, name, port=None):
        port = port or c.s.port()
        c.tool(
            name,
            "subscriber",
            "--dir",
            c.s.dir / name,
            "--name",
            name,
            "--listen",
            f"127.0.0.1:{port}",
            "--http",
            f"127.0.0.1:{port + 2}",
        )
        return port + 2


def read(port, *keys):
    return call(port, "/v1/read", {"keys": keys})[1]


def n_of(answer, i=0):
    return int(((answer.get("rows") or [None] * (i + 1))[i] or {}).get("n", 0))


def stop(p):
    p.terminate()
    p.wait()


add = lambda k, by=1: {"op": "increment", "key": k, "name": "n", "by": by}
FILL = {f"u{i}": {"a": str(i)} for i in range(50)}


def truncate(s, k, topic="tags"):
    """For a partition on brokers 2 and 3 of which 3 is down and out of sync: 2 dies, and Kafka elects 3."""
    s.procs["broker2"].kill()
    s.procs["broker2"].wait()
    k.start(3)
    must("the unclean election", lambda: k("layout " + topic, False).startswith("3/"), 90)
