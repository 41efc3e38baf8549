"""Starts and stops the product's own programs for the scripts beside it. Run those from a checkout's root."""
import http.client, json, os, shutil, signal, subprocess, sys, tempfile, time, traceback
from pathlib import Path

sys.excepthook = lambda *failure: (traceback.print_exception(*failure), os._exit(2))
TM = str(Path.cwd() / "bin/tidemark")
CONTROL = "--control" in sys.argv
BASE = int(os.environ.get("PORT_BASE", 20000))
ENV = {
    k: v for k, v in os.environ.items() if not k.startswith(("TIDEMARK_", "AWS_")) and not k.lower().endswith("_proxy")
}
ENV["AWS_EC2_METADATA_DISABLED"] = "true"
ENV["TIDEMARK_JAVA_OPTS"] = "-Xms128m -Xmx512m -XX:TieredStopAtLevel=1"


def until(what, test, limit=60, step=0.1):
    end = time.monotonic() + limit
    while time.monotonic() < end:
        if value := test():
            return value
        time.sleep(step)
    if what:
        raise RuntimeError(f"gave up on {what} after {limit} s")


def call(port, path, body=None, timeout=10, method=None):
    """Status and body; status 0 if there was no answer."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        connection.request(
            method or ("GET" if body is None else "POST"), path, None if body is None else json.dumps(body)
        )
        answer = connection.getresponse()
        return answer.status, answer.read()
    except (OSError, http.client.HTTPException) as failure:
        return 0, repr(failure).encode()
    finally:
        connection.close()


def jdk():
    script = 'source bin/common.sh; find_jdk; echo "$JAVA_HOME"'
    return subprocess.run(["bash", "-c", script], capture_output=True, text=True, check=True).stdout.strip()


class Node:
    def __init__(self, rig, role, name, flags=()):
        self.rig, self.role, self.name, self.flags = rig, role, name, list(flags)
        self.listen, self.http, self.dir, self.process = rig.port(), rig.port(), rig.dir / name, None
        self.url = f"http://127.0.0.1:{self.http}"

    def start(self, prefix=()):
        words = [
            self.role,
            "--dir",
            self.dir,
            "--name",
            self.name,
            "--listen",
            f"127.0.0.1:{self.listen}",
            "--http",
            f"127.0.0.1:{self.http}",
        ]
        if self.role == "origin":
            words += ["--wave-interval", "1s"]
            if len(self.rig.origins) > 1:
                words += ["--peers", ",".join(f"{o.name}=127.0.0.1:{o.listen}" for o in self.rig.origins)]
        else:
            words += ["--origin", self.rig.urls()]
        self.process = self.rig.spawn(self.name, [*prefix, TM, *words, *self.flags])
        return self

    def ready(self):
        return call(self.http, "/readyz", timeout=1)[0] == 200

    def await_ready(self, limit=60):
        until(f"{self.name} to get ready", self.ready, limit)
        return self

    def status(self):
        code, body = call(self.http, "/v1/status", timeout=2)
        return json.loads(body) if code == 200 else {}

    def read(self, *keys):
        code, body = call(self.http, "/v1/read", {"keys": keys})
        return json.loads(body) if code == 200 else None

    def kill(self):
        self.process.kill()
        self.process.wait()

    def stop(self):
        self.process.terminate()
        self.process.wait(40)


class Rig:
    def __init__(self):
        self.dir = Path(tempfile.mkdtemp(prefix=Path(sys.argv[0]).stem + "-"))
        self.next_port, self.processes, self.origins, self.undo = BASE, [], [], []

    def port(self):
        self.next_port += 1
        return self.next_port - 1

    def urls(self):
        return ",".join(o.url for o in self.origins)

    def add_origins(self, count=1, flags=()):
        self.origins = [Node(self, "origin", f"o{i + 1}", flags) for i in range(count)]
        return self.origins

    def up(self, count=1, flags=()):
        for origin in self.origins or self.add_origins(count, flags):
            origin.start()
        return [origin.await_ready() for origin in self.origins]

    def spawn(self, name, words, **options):
        with open(self.dir / f"{name}.log", "ab") as log:
            options = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, "env": ENV, **options}
            self.processes.append(subprocess.Popen(list(map(str, words)), **options))
        return self.processes[-1]

    def said(self, name):
        return (self.dir / f"{name}.log").read_text(errors="replace")

    def cli(self, *words, origin=None, timeout=90):
        words = [TM, *map(str, words), "--origin", origin or self.urls()]
        return subprocess.run(words, stdin=subprocess.DEVNULL, capture_output=True, text=True, env=ENV, timeout=timeout)

    def must(self, *words, **options):
        done = self.cli(*words, **options)
        if done.returncode:
            raise RuntimeError(f"`{words[0]}` failed: {done.stdout[-300:]}{done.stderr[-300:]}")
        return done.stdout

    def close(self):
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()
        for step in reversed(self.undo):
            step()
        if os.environ.get("KEEP"):
            print("kept", self.dir)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)


def run(main):
    """main(rig) returns whether the promise held, and the last line to print."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    rig = Rig()
    try:
        held, line = main(rig)
        code = 0 if held else 1
    except Exception as failure:
        traceback.print_exc()
        code, line = 2, f"the script could not run: {failure}"
    finally:
        rig.close()
    print(line, flush=True)
    os._exit(code)
