"""Starts Tidemark's own programs as processes, for the scripts beside it. Run those from a checkout's root.
PORT_BASE: the first of 200 ports. KEEP=1 keeps the logs."""
import base64
import http.client
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

TM = str(Path.cwd() / "bin/tidemark")
CONTROL = "--control" in sys.argv
LIGHT = "-XX:TieredStopAtLevel=1 -XX:CICompilerCount=1"  # spares the cores
T0 = time.monotonic()


def now():
    return time.monotonic() - T0


def note(*a):
    print(f"[{now():6.1f}]", *a, flush=True)


def enc(v):
    return json.dumps(v, separators=(",", ":")).encode()


def js(b):
    try:
        return json.loads(b)
    except ValueError:
        return {}


def bg(f, *a):
    t = threading.Thread(target=f, args=a, daemon=True)
    t.start()
    return t


def until(f, limit, step=0.2):
    end = now() + limit
    while now() < end:
        if v := f():
            return v
        time.sleep(step)


def must(what, f, limit=90):
    if not (v := until(f, limit)):
        raise RuntimeError(f"gave up on {what} after {limit} s")
    return v


def sh(*a):
    subprocess.run(list(map(str, a)), check=True)


def noise(n):
    return base64.b64encode(os.urandom(n))[:n].decode()


class Node:
    def __init__(s, lab, role, name, args, jvm):
        s.lab, s.role, s.name, s.args, s.jvm, s.port = lab, role, name, list(args), jvm, next(lab.ports)
        s.host, s.prefix, s.p, s.origin = lab.host, [], None, None
        s.dir, s.log = lab.dir / name, lab.dir / f"{name}.log"

    url = property(lambda s: f"http://{s.host}:{s.port + 2}")

    def start(s):
        a = [
            s.role,
            "--dir",
            s.dir,
            "--name",
            s.name,
            "--listen",
            f"{s.host}:{s.port}",
            "--http",
            f"{s.host}:{s.port + 2}",
        ]
        if s.role == "origin":
            a += ["--wave-interval", "1s"]
            if len(s.lab.origins) > 1:
                a += ["--peers", ",".join(f"{o.name}={o.host}:{o.port}" for o in s.lab.origins)]
        else:
            a += ["--origin", s.origin or s.lab.urls]
        if s.host != "127.0.0.1":
            a += ["--insecure"]
        with open(s.log, "ab") as log:
            s.p = subprocess.Popen(
                [*s.prefix, TM, *map(str, a + s.args)],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env={**s.lab.env, "TIDEMARK_JAVA_OPTS": s.jvm},
            )
        return s

    def alive(s):
        return s.p.poll() is None

    def kill(s):
        s.p.kill()
        s.p.wait()

    def term(s):
        s.p.terminate()
        s.p.wait()

    def freeze(s):
        s.p.send_signal(signal.SIGSTOP)

    def thaw(s):
        s.p.send_signal(signal.SIGCONT)

    def wipe(s):
        shutil.rmtree(s.dir, ignore_errors=True)

    def call(s, path, body=None, t=2):
        c = http.client.HTTPConnection(s.host, s.port + 2, timeout=t)
        try:
            c.request("GET" if body is None else "POST", path, body)
            r = c.getresponse()
            return r.status, r.read()
        except (OSError, http.client.HTTPException) as e:
            return 0, repr(e).encode()
        finally:
            c.close()

    def status(s):
        return js(s.call("/v1/status")[1])

    def brief(s):
        x = s.status()
        return (s.name, *[x.get(k) for k in ("state", "version", "position", "staleness_ms", "upstream", "reason")])

    def ready(s):
        return s.call("/readyz")[0] == 200

    def metric(s, name):
        for l in s.call("/metrics")[1].decode().splitlines():
            if l.startswith("tidemark_" + name):
                return float(l.split()[-1])

    def said(s, text):
        return [l for l in s.log.read_text(errors="replace").splitlines() if text in l]


class Lab:
    def __init__(s, host="127.0.0.1"):
        s.dir, s.host = Path(tempfile.mkdtemp(prefix="tidemark-find-")), host
        s.ports = itertools.count(int(os.environ.get("PORT_BASE", 16000)), 3)
        s.env = {k: v for k, v in os.environ.items() if not k.startswith("TIDEMARK_") or k == "TIDEMARK_LOG"}
        s.nodes, s.origins, s.others, s.undo, s.head, s.stopped, s.seqs, s.builds = [], [], [], [], 0, False, {}, 0

    urls = property(lambda s: ",".join(o.url for o in s.origins))

    def add(s, role, name, args, jvm):
        n = Node(s, role, name, args, jvm)
        s.nodes.append(n)
        return n

    def origin(s, name, *args):
        s.origins.append(s.add("origin", name, args, LIGHT + " -Xms192m -Xmx2g"))
        return s.origins[-1]

    def relay(s, name, *args, heap="512m"):
        return s.add("relay", name, args, f"{LIGHT} -Xmx{heap}")

    def subscriber(s, name, *args):
        return s.add(
            "subscriber", name, args, LIGHT + " -Xms32m -Xmx256m -XX:-AlwaysPreTouch -XX:-UseTransparentHugePages"
        )

    def up(s, nodes, limit=120):
        for n in nodes:
            n.start()
        must("nodes to get ready", lambda: all(n.ready() for n in nodes), limit)

    def cli(s, *a, t=120):
        r = subprocess.run(
            [TM, *map(str, a), "--origin", s.urls], stdin=subprocess.DEVNULL, capture_output=True, env=s.env, timeout=t
        )
        return r.returncode, (r.stdout or r.stderr[-400:]).decode().strip()

    def publish(s, rows, size=100, at=0, flags=()):
        s.builds += 1
        f = s.dir / "build.jsonl"
        with open(f, "wb") as o:
            for i in range(rows):
                o.write(enc({"key": f"u{i}", "tags": {"b": str(s.builds), "t": noise(size)}}) + b"\n")
        code, out = s.cli("publish", f, "--at", at, "--force", *flags)
        f.unlink()
        if code:
            raise RuntimeError("publish: " + out)

    def write(s, changes, who="w"):
        """Saves one write, and returns its last position."""
        seq = s.seqs[who] = s.seqs.get(who, 0) + 1
        body = enc({"writer": who, "seq": seq, "changes": changes})
        for i in range(200):
            code, out = s.origins[i % len(s.origins)].call("/v1/changes", body, 20)
            if code == 200:
                s.head = max(s.head, js(out)["last"])
                return js(out)["last"]
            if code in (400, 409, 413) or s.stopped:
                break
            time.sleep(0.1)
        raise RuntimeError(f"write: {code} {out[:200]}")

    def trickle(s, per_s=10, each=1, size=10):
        """Small writes in the background, until the end."""

        def loop():
            try:
                while not s.stopped:
                    s.write(
                        [{"op": "set_tags", "key": f"k{i}", "tags": {"t": noise(size)}} for i in range(each)], "trickle"
                    )
                    time.sleep(1 / per_s)
            except RuntimeError:
                pass

        bg(loop)

    def fleet(s):
        return next((f for o in s.origins if (f := js(o.call("/v1/fleet?current=true")[1])).get("verdict")), {})

    def site(s, number):
        """A network namespace behind a link of its own. Needs private_network(). Returns what moves a node there."""
        holder = subprocess.Popen(["unshare", "--net", "sleep", "3600"])
        s.others.append(holder)
        must("a namespace", lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"))
        enter, host = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"], f"10.203.{number}.2"
        sh("ip", "link", "add", f"v{number}", "type", "veth", "peer", "name", "eth0", "netns", holder.pid)
        sh("ip", "addr", "add", f"10.203.{number}.1/24", "dev", f"v{number}")
        sh("ip", "link", "set", f"v{number}", "up")
        for cmd in (
            "link set lo up",
            f"addr add {host}/24 dev eth0",
            "link set eth0 up",
            f"route add default via 10.203.{number}.1",
        ):
            sh(*enter, "ip", *cmd.split())

        def move(n):
            n.prefix, n.host = enter, host
            return n

        move.enter = enter
        return move

    def close(s):
        s.stopped = True
        ps = [n.p for n in s.nodes if n.p] + s.others
        for p in ps:
            p.kill()
        for p in ps:
            p.wait()
        for u in reversed(s.undo):
            u()
        if os.environ.get("KEEP"):
            for n in s.nodes:
                n.wipe()
            note("logs in", s.dir)
        else:
            shutil.rmtree(s.dir, ignore_errors=True)


HOME = "10.203.0.2"


def private_network():
    """Runs this script again in a network namespace of its own (as root), where HOME is an address."""
    if not os.environ.get("LAB_INSIDE"):
        if subprocess.run(["unshare", "--net", "true"]).returncode:
            print("could not run: needs the right to make network namespaces")
            sys.exit(2)
        os.environ["LAB_INSIDE"] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    sh("ip", "link", "set", "lo", "up")
    sh("ip", "addr", "add", f"{HOME}/32", "dev", "lo")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")


def run(test, **settings):
    """test(lab) returns whether the promise held, and the last line."""
    signal.signal(signal.SIGTERM, lambda *a: sys.exit(2))
    lab, code, line = Lab(**settings), 2, "could not run"
    try:
        held, line = test(lab)
        code = 0 if held else 1
    except Exception as e:
        traceback.print_exc()
        line = f"could not run: {e}"
    finally:
        lab.close()
    print(line, flush=True)
    os._exit(code)


def large_write(rows, size):
    """Rows of random bytes, such as embeddings, which do not compress."""
    return [
        {"op": "put", "key": f"big{i}", "tags": {"t": {"base64": base64.b64encode(os.urandom(size)).decode()}}}
        for i in range(rows)
    ]
