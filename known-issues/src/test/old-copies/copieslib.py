"""Starts bin/tidemark nodes as processes. Run the scripts beside it from a checkout's root."""
import itertools, json, os, shutil, signal, subprocess, sys, tempfile, time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
from support import CONTROL, TM, conclude, fetch, js, kill_all, note, patience

__all__ = ["CONTROL"]  # For the scripts.

NEW = TM


until, must = patience(90, 0.2)


class Node:
    def __init__(s, c, name, role):
        s.c, s.name, s.role, s.p, s.dir, s.flags = c, name, role, None, c.dir / name, []
        s.move()

    def move(s):
        s.port = next(s.c.ports)
        s.url = f"http://127.0.0.1:{s.port + 2}"

    def start(s, *more, tm=None):
        a = [
            s.role,
            "--dir",
            s.dir,
            "--name",
            s.name,
            "--listen",
            f"127.0.0.1:{s.port}",
            "--http",
            f"127.0.0.1:{s.port + 2}",
        ]
        if s.role != "origin":
            a += ["--origin", s.c.urls]
        else:
            a += ["--wave-interval", s.c.wave, *s.c.flags] + [
                "--peers",
                ",".join(f"{o.name}=127.0.0.1:{o.port}" for o in s.c.origins),
            ] * (len(s.c.origins) > 1)
        s.p = s.c.spawn(s.name, *a, *s.flags, *more, tm=tm, jvm="-Xms96m -Xmx512m -XX:TieredStopAtLevel=1")
        return s

    def kill(s):
        s.p.kill()
        s.p.wait()

    def pause(s):
        s.p.send_signal(signal.SIGSTOP)

    def resume(s):
        s.p.send_signal(signal.SIGCONT)

    def wipe(s):
        shutil.rmtree(s.dir)

    def empty_as_told(s):
        """Requires this origin to refuse its disk's history and to keep it, and then gives it an empty one."""
        must(f"{s.name} to name the other history", lambda: b"of another history" in s.call("/readyz")[1])
        files = {path: path.read_bytes() for path in Path(s.dir).glob("**/journal/*")}
        time.sleep(3)
        if s.ready() or s.call("/v1/read", {"keys": ["a"]})[0] == 200:
            raise RuntimeError(f"{s.name} answers from an abandoned history")
        s.kill()
        if not files or any(not path.exists() or path.read_bytes() != held for path, held in files.items()):
            raise RuntimeError(f"{s.name} changed its journal")
        note("the operator empties", s.name)
        s.wipe()
        s.start()

    def save(s, tag):
        shutil.rmtree(f"{s.dir}.{tag}", ignore_errors=True)
        subprocess.run(["cp", "-a", s.dir, f"{s.dir}.{tag}"], check=True)

    def back(s, tag):
        s.wipe()
        subprocess.run(["cp", "-a", f"{s.dir}.{tag}", s.dir], check=True)

    def call(s, path, body=None, t=10):
        return fetch(s.port + 2, path, body, t)

    def status(s):
        return js(s.call("/v1/status", t=2)[1])

    def brief(s):
        return s.name, {
            k: v
            for k, v in s.status().items()
            if k in ("state", "reason", "ready", "version", "position", "head", "staleness_ms", "snapshot_loads")
        }

    def ready(s):
        return s.call("/readyz", t=2)[0] == 200

    def live(s):
        return s.status().get("state") == "live"

    def read(s, *keys):
        return js(must("a read", lambda: (r := s.call("/v1/read", {"keys": keys}))[0] == 200 and r[1], 40))


class Cluster:
    def __init__(s, origins=3):
        s.dir = Path(tempfile.mkdtemp(prefix="run-"))
        s.tm, s.flags, s.wave = NEW, [], "1s"
        s.ports, s.procs = itertools.count(int(os.environ.get("PORT_BASE", 27000)), 4), []
        s.env = {k: v for k, v in os.environ.items() if not k.startswith("TIDEMARK_")}
        s.origins = [Node(s, f"o{i + 1}", "origin") for i in range(origins)]
        s.o = s.origins[0]

    urls = property(lambda s: ",".join(o.url for o in s.origins))

    def spawn(s, name, *a, tm=None, jvm="-Xms64m -Xmx384m"):
        with open(s.dir / f"{name}.log", "ab") as log:
            p = subprocess.Popen(
                [tm or s.tm, *map(str, a)],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env={**s.env, "TIDEMARK_JAVA_OPTS": jvm},
            )
        s.procs.append(p)
        return p

    def said(s, name):
        return (s.dir / f"{name}.log").read_text()

    def start(s, *flags):
        for o in s.origins:
            o.start(*flags)
        must("the origins", lambda: all(o.ready() for o in s.origins))

    def copy(s, tag):
        for step in (Node.pause, lambda o: o.save(tag), Node.resume):
            for o in s.origins:
                step(o)

    def go_back(s, tag):
        for o in s.origins:
            o.kill()
            o.back(tag)
        s.start()
        note("all origins are back at", tag)

    def disaster(s, *flags):
        for o in s.origins:
            o.kill()
        for o in s.origins:
            o.wipe()
        s.start("--await-restore", *flags)
        note("origins re-created")

    def cli(s, *a, ok=True, t=150, tm=None, show=500):
        r = subprocess.run(
            [tm or s.tm, *map(str, a), "--origin", s.urls],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=t,
            env={**s.env, "TIDEMARK_JAVA_OPTS": "-Xms64m -Xmx512m -XX:TieredStopAtLevel=1"},
        )
        note(
            " ".join(map(str, a)).replace(f"{s.dir}/", ""),
            "->",
            r.returncode,
            (r.stderr + r.stdout).strip().replace(f"{s.dir}/", "")[-show:],
        )
        if ok and r.returncode:
            raise RuntimeError(f"{a[0]} failed")
        return r

    def publish(s, rows, at, *flags, ok=True):
        f = s.dir / "build.jsonl"
        f.write_text("".join(json.dumps({"key": k, "tags": v}) + "\n" for k, v in rows.items()))
        return s.cli("publish", f, *(["--at", at] if at is not None else []), *flags, ok=ok)

    def write(s, *changes):
        who = js(must("an id", lambda: (r := s.o.call("/v1/writers", {}))[0] == 200 and r[1]))["writer"]
        return s.send({"writer": who, "seq": 1, "changes": changes})

    def send(s, body):
        def once():
            code, out = s.o.call("/v1/changes", body)
            if code in (400, 409, 413):
                raise RuntimeError(out[:300])
            return code == 200 and js(out)

        return must("a write", once)["last"]

    def close(s, keep=False):
        kill_all(s.procs)
        if keep:
            note("kept", s.dir)
        else:
            shutil.rmtree(s.dir, ignore_errors=True)


def inc(key):
    return {"op": "increment", "key": key, "name": "n", "by": 1}


def run(test, origins=3):
    c = Cluster(int(os.environ.get("ORIGINS", origins)))
    conclude(lambda: test(c), lambda: c.close(keep="KEEP" in os.environ))
