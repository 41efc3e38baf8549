"""Clusters of this checkout. N: origins a cluster (default 1)."""
import os
import signal
import subprocess
import sys
from rig import TM, call, enc, must, note, until

N = int(os.environ.get("N", 1))
CASE = next((a for a in sys.argv[1:] if not a.startswith("-")), None)
FILL = {f"u{i}": {"n": "0"} for i in range(200)}
add = lambda key, by=1, **m: {"op": "increment", "key": key, "name": "n", "by": by, **m}


class Cluster:
    def __init__(c, s, name, n=N, tm=TM, flags=()):
        c.s, c.name, c.tm, c.flags, c.k, c.subs = s, name, tm, ["--wave-interval", "1s", *flags], 0, {}
        c.ports = {f"{name}{i}": s.port() for i in range(n)}
        c.https = [p + 2 for p in c.ports.values()]
        c.urls = ",".join(f"http://127.0.0.1:{p}" for p in c.https)
        c.start()

    def one(c, o):
        p = c.ports[o]
        peers = ",".join(f"{n}=127.0.0.1:{q}" for n, q in c.ports.items())
        c.s.spawn(
            o,
            [
                c.tm,
                "origin",
                "--dir",
                c.s.dir / o,
                "--name",
                o,
                "--listen",
                f"127.0.0.1:{p}",
                "--http",
                f"127.0.0.1:{p+2}",
                *["--peers", peers] * (len(c.ports) > 1),
                *c.flags,
            ],
        )

    def start(c):
        for o in c.ports:
            c.one(o)
        return c.ready()

    def ready(c):
        if not until(lambda: all(call(p, "/readyz")[0] == 200 for p in c.https), 40):
            raise RuntimeError("not ready: " + "".join(c.s.said(o)[-1200:] for o in c.ports))
        return c

    def stop(c, sig=signal.SIGTERM):
        for o in c.ports:
            c.s.procs[o].send_signal(sig)
        for o in c.ports:
            c.s.procs[o].wait()

    def upgrade(c, sig=signal.SIGTERM):
        c.stop(sig)
        c.tm = TM
        c.start()

    def sub(c, name):
        p = c.subs.get(name) or c.s.port()
        c.subs[name] = p
        c.s.spawn(
            name,
            [
                c.tm,
                "subscriber",
                "--dir",
                c.s.dir / name,
                "--name",
                name,
                "--listen",
                f"127.0.0.1:{p}",
                "--http",
                f"127.0.0.1:{p+2}",
                "--resp",
                f"127.0.0.1:{p+3}",
                "--origin",
                c.urls,
            ],
        )
        must("the subscriber", lambda: call(p + 2, "/readyz")[0] == 200)
        return p + 2

    def cli(c, *w, tm=None, quiet=False):
        p = c.s.spawn("cli", [tm or c.tm, *w, "--origin", c.urls], stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        out = p.communicate(timeout=90)[0].decode().strip()
        if not quiet or p.returncode:
            note(c.name, *[getattr(x, "name", x) for x in w], "->", p.returncode, out[-420:].replace("\n", " | "))
        return p.returncode, out

    def ok(c, *w, **k):
        code, out = c.cli(*w, **k)
        if code:
            raise RuntimeError(out)
        return out

    def build(c, table, stamp):
        c.k += 1
        d = c.s.dir / f"{c.name}-build{c.k}"
        d.mkdir()
        (d / "rows.jsonl").write_text("".join(enc({"key": k, "tags": t}) + "\n" for k, t in table.items()))
        (d / "_stamp.json").write_text(enc(stamp))
        return d

    def publish(c, table, stamp, *f, **k):
        return c.cli("publish", c.build(table, stamp), "--wait", *f, **k)[0]

    def ask(c, path, body=None):
        last = []

        def f():
            for p in c.https:
                code, a = call(p, path, body)
                last[:] = [code, a]
                if code == 200:
                    return [a]

        r = until(f, 20)
        if not r:
            raise RuntimeError(f"{path}: {last}")
        return r[0]

    def write(c, *changes):
        c.seq = getattr(c, "seq", 0) + 1
        return c.ask("/v1/changes", {"writer": "w-" + c.name, "seq": c.seq, "changes": changes})

    def feed(c, source, after, *changes, through=None, **m):
        return c.ask(
            "/v1/changes",
            {
                "source": source,
                "after": after,
                "through": after + len(changes) if through is None else through,
                "changes": [{"offset": after + 1 + i, **x} for i, x in enumerate(changes)],
                **m,
            },
        )

    def rows(c, *keys):
        return c.ask("/v1/read", {"keys": keys})["rows"]

    def row(c, key):
        return c.rows(key)[0]

    def offsets(c):
        return {x["name"]: x["offset"] for x in c.ask("/v1/sources")["sources"]}

    def aside(c):
        return next(v for v in c.ask("/v1/set-aside").values() if isinstance(v, list))

    def replay(c, change):
        f = c.s.dir / "mended.json"
        f.write_text(enc(change))
        return c.cli("set-aside", "replay", c.aside()[0]["id"], "--value", f)[0]

    def backup(c, *f):
        c.k += 1
        d = c.s.dir / f"{c.name}-backup{c.k}"
        c.ok("backup", "--to", d, *f)
        return d
