"""A small cluster for the scripts beside it. Run them from a checkout's root."""
import os, shutil, subprocess as sp, sys, tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
from support import CONTROL, TM, ask, conclude, kill_all, patience

__all__ = ["CONTROL"]  # For the scripts.

BASE = int(os.environ.get("PORT_BASE", 27000))
JVM = "-XX:TieredStopAtLevel=1 -Xms192m -Xmx384m"
ENV = {**{k: v for k, v in os.environ.items() if not k.startswith("TIDEMARK_")}, "TIDEMARK_JAVA_OPTS": JVM}
D, procs, URL = Path(tempfile.mkdtemp(prefix="tidemark-issue-")), [], f"http://127.0.0.1:{BASE + 2}"


def spawn(name, args, out=None):
    log = open(D / f"{name}.log", "ab")
    procs.append(
        sp.Popen(list(map(str, args)), stdin=sp.DEVNULL, stdout=out or log, stderr=log, env=ENV, start_new_session=True)
    )
    return procs[-1]


def node(role, name, port, *more):
    return spawn(
        name,
        [
            TM,
            role,
            "--dir",
            D / name,
            "--name",
            name,
            "--listen",
            f"127.0.0.1:{port}",
            "--http",
            f"127.0.0.1:{port + 2}",
            *([] if role == "origin" else ["--origin", URL]),
            *more,
        ],
    )


def call(port, path, body=None, method=None):
    return ask(port + 2, path, body, 5, method)


until, must = patience(60, 0.2)


def cli(*a):
    p = sp.run([TM, *map(str, a), "--origin", URL], capture_output=True, text=True, env=ENV, timeout=90)
    return p.returncode, p.stdout.strip() or p.stderr.strip()


def versions():
    return {v["version"]: v["state"] for v in call(BASE, "/v1/versions")[1].get("versions", [])}


def build_at(port):
    return (call(port, "/v1/read", {"keys": ["build"]})[1].get("rows") or [{}])[0].get("id")


def run(main):
    def clean_up():
        kill_all(procs)
        if not os.environ.get("KEEP"):
            shutil.rmtree(D, ignore_errors=True)

    conclude(main, clean_up)
