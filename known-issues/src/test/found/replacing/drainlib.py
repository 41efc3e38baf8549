"""Tables that are rewritten whole, and hosts with room for only one version of them."""
import base64, json, random, socket

import shutil
import subprocess
from pathlib import Path

from rig import DIR, HERE, PROCS, java

ROWS = 50_000


def rewrite(c, label, *flags, name="default", rows=ROWS, size=750):
    """Publishes a build in which every row is new. The row "build" names it."""
    r, f = random.Random(label), DIR / "build.jsonl"
    with f.open("w") as out:
        out.write(json.dumps({"key": "build", "tags": {"id": label}}) + "\n")
        for i in range(rows):
            out.write('{"key":"u%d","tags":{"v":"%s"}}\n' % (i, base64.b64encode(r.randbytes(size)).decode()))
    done = c.cli("publish", f, "--at", 0, "--force=seam,older", "--table", name, *flags, quiet=True)
    f.unlink()
    return done


def one_table(c, *flags, name="default"):
    """The memory that a host with no cap takes for the table."""
    probe = c.node("probe", "subscriber", "--table", name, *flags).wait()
    used = probe.status(name)["memory_bytes"]
    probe.stop()
    shutil.rmtree(probe.dir)
    if "--share" in flags:
        shutil.rmtree(flags[flags.index("--share") + 1])
    c.cli("forget", "probe", ok=False, quiet=True)
    return used


def build_of(host, table=None):
    """The name of the build that a read shows, or the error."""
    answer = host.read("build", table=table)
    return answer["rows"][0]["id"] if answer.get("rows") else "error " + answer.get("error", "no answer")


class Redis:
    def __init__(s, port):
        s.f = socket.create_connection(("127.0.0.1", port), timeout=10).makefile("rwb")

    def ask(s, *words):
        s.f.write(b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w.encode()), w.encode()) for w in words))
        s.f.flush()
        return s.reply()

    def reply(s):
        line = s.f.readline().decode().rstrip("\r\n")
        if line[0] == "*":
            return [s.reply() for _ in range(int(line[1:]))]
        if line[0] == "$":
            return None if line == "$-1" else s.f.read(int(line[1:]) + 2)[:-2].decode()
        return line


class Bidder:
    """Runs Bidder.java."""

    def __init__(s, *args):
        lib = next(p for p in (Path("out/cli/lib"), Path("cli/target/lib"), Path("lib")) if p.exists()).resolve()
        with open(DIR / "bidder.log", "ab") as log:
            s.p = subprocess.Popen(
                [*java(), "-cp", f"{lib}/*", HERE / "Bidder.java", *map(str, args)],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                text=True,
            )
        PROCS.append(s.p)
        if s.p.stdout.readline().strip() != "started":
            raise RuntimeError("the bidder did not start: " + (DIR / "bidder.log").read_text()[-500:])

    def ask(s, line):
        s.p.stdin.write(line + "\n")
        s.p.stdin.flush()
        return s.p.stdout.readline().strip()


def mixed_build(rows, share):
    """A build in which this share of the rows has about 100 bytes, and the others about 10."""
    r, f = random.Random(1), DIR / "mixed.jsonl"
    with f.open("w") as out:
        out.write('{"key":"build","tags":{"id":"mixed"}}\n')
        for i in range(rows):
            value = base64.b64encode(r.randbytes(69)).decode() if r.random() < share else "1"
            out.write('{"key":"u%d","tags":{"v":"%s"}}\n' % (i, value))
    return f
