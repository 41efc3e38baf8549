"""A small cluster for the scripts beside it. Run them from a checkout's root."""
import http.client, json, os, shutil, subprocess as sp, sys, tempfile, time, traceback
from pathlib import Path

TM, BASE, CONTROL = str(Path.cwd() / "bin/tidemark"), int(os.environ.get("PORT_BASE", 27000)), "--control" in sys.argv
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
    c = http.client.HTTPConnection("127.0.0.1", port + 2, timeout=5)
    try:
        c.request(method or ("GET" if body is None else "POST"), path, None if body is None else json.dumps(body))
        r = c.getresponse()
        b = r.read()
        return r.status, json.loads(b) if b[:1] == b"{" else {}
    except (OSError, http.client.HTTPException):
        return 0, {}
    finally:
        c.close()


def until(f, limit):
    end = time.monotonic() + limit
    while time.monotonic() < end:
        if v := f():
            return v
        time.sleep(0.2)


def must(what, f, limit=60):
    if not (v := until(f, limit)):
        raise RuntimeError("gave up waiting for " + what)
    return v


def cli(*a):
    p = sp.run([TM, *map(str, a), "--origin", URL], capture_output=True, text=True, env=ENV, timeout=90)
    return p.returncode, p.stdout.strip() or p.stderr.strip()


def versions():
    return {v["version"]: v["state"] for v in call(BASE, "/v1/versions")[1].get("versions", [])}


def build_at(port):
    return (call(port, "/v1/read", {"keys": ["build"]})[1].get("rows") or [{}])[0].get("id")


def run(main):
    try:
        held, line = main()
        code = 0 if held else 1
    except Exception as e:
        traceback.print_exc()
        code, line = 2, f"could not run: {e}"
    finally:
        for p in procs:
            p.kill()
            p.wait()
        if not os.environ.get("KEEP"):
            shutil.rmtree(D, ignore_errors=True)
    print(line)
    sys.exit(code)
