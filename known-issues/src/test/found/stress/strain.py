"""Clusters whose nodes have cores of their own, steady loads, and crowds of hosts. Run the scripts beside it from a checkout's root."""
import ctypes, fcntl, http.client, itertools, json, os, shutil, signal, socket, ssl, struct, subprocess, sys, tempfile, threading, time, traceback
from pathlib import Path

ROOT, HERE = Path.cwd(), Path(__file__).resolve().parent
TM = str(ROOT / "bin/tidemark")
CONTROL = "--control" in sys.argv
CORES = sorted(os.sched_getaffinity(0))
DIR = Path(tempfile.mkdtemp(prefix="tidemark-"))
ENV = {k: v for k, v in os.environ.items() if not k.startswith(("TIDEMARK_", "AWS_"))}
PORTS, PROCS, FOLDERS, ENDINGS, T0 = (
    itertools.count(int(os.environ.get("PORT_BASE", 14000)), 4),
    [],
    [DIR],
    [],
    time.monotonic(),
)


def setting(name, usual):
    """A size that the environment may change, to look for the knee."""
    return type(usual)(os.environ.get(name, usual))


def now():
    return time.monotonic() - T0


def note(*a):
    print(f"[{now():5.1f}]", *(str(x).replace(f"{DIR}/", "") for x in a), flush=True)


def until(f, limit, step=0.2):
    end = time.monotonic() + limit
    while time.monotonic() < end:
        if v := f():
            return v
        time.sleep(step)


def must(what, f, limit=90, step=0.2):
    if not (v := until(f, limit, step)):
        raise RuntimeError(f"gave up on {what} after {limit} s")
    return v


def js(b):
    try:
        return json.loads(b)
    except ValueError:
        return {}


def background(f, *a):
    t = threading.Thread(target=f, args=a, daemon=True)
    t.start()
    return t


def own_network():
    """Gives this script a loopback of its own if it may, as a crowd takes many ports. Call it before any thread starts."""
    own_network.done = ctypes.CDLL(None).unshare(0x40000000) == 0
    if own_network.done:
        with socket.socket() as s:
            fcntl.ioctl(s, 0x8914, struct.pack("16sH14x", b"lo", 0x41))


class Machine:
    """A network namespace on a bridge in this script's own, with a link that can be slowed. It needs root, ip and tc."""

    count = 0

    def __init__(s):
        sh = lambda line: subprocess.run(line, shell=True, check=True)
        if not Machine.count:
            if [name for _, name in socket.if_nameindex()] != ["lo"] or not own_network.done:
                raise RuntimeError("this needs a network namespace of its own")
            sh("ip link add br0 type bridge && ip addr add 10.91.0.1/24 dev br0 && ip link set br0 up")
        n = Machine.count = Machine.count + 1
        holder = spawn(f"net{n}", ["unshare", "-n", "sleep", "900"])
        must(
            "a namespace",
            lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"),
            10,
            0.02,
        )
        s.ip, s.enter = f"10.91.0.{n + 1}", ["nsenter", "-t", str(holder.pid), "-n"]
        sh(f"ip link add v{n} type veth peer name eth0 netns {holder.pid} && ip link set v{n} master br0 up")
        sh(" ".join(s.enter) + f" sh -c 'ip link set lo up && ip addr add {s.ip}/24 dev eth0 && ip link set eth0 up'")

    def limit(s, mbit, queue_ms):
        subprocess.run(
            [*s.enter, *f"tc qdisc replace dev eth0 root tbf rate {mbit}mbit burst 32k latency {queue_ms}ms".split()],
            check=True,
        )

    def sent(s):
        """Bytes, and the connections that it has accepted."""
        net = Path(f"/proc/{s.enter[2]}/net")
        tcp = [x.split() for x in (net / "snmp").read_text().splitlines() if x.startswith("Tcp:")]
        return int((net / "dev").read_text().split("eth0:")[1].split()[8]), int(tcp[1][tcp[0].index("PassiveOpens")])


def memory_folder():
    """A folder whose syncs no other program can slow."""
    FOLDERS.append(Path(tempfile.mkdtemp(prefix="tidemark-", dir="/dev/shm")))
    return FOLDERS[-1]


def own_mounts():
    """Lets this script mount small disks that nobody else sees. It needs root. Call it before any thread starts."""
    if ctypes.CDLL(None).unshare(0x20000) == 0:
        own_mounts.done = subprocess.run(["mount", "--make-rprivate", "/"]).returncode == 0


def small_disk(folder, megabytes):
    if not getattr(own_mounts, "done", False):
        raise RuntimeError("this needs a mount namespace of its own")
    folder.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={megabytes}m", "tmpfs", folder], check=True)
    ENDINGS.append(lambda: subprocess.run(["umount", "-l", folder]))


def spawn(name, command, cores=None, jvm="", **more):
    pin = ["taskset", "-c", ",".join(map(str, cores or CORES))]
    with open(DIR / f"{name}.log", "ab") as log:
        p = subprocess.Popen(
            pin + [str(x) for x in command],
            **{"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, "start_new_session": True, **more},
            env={**ENV, "TIDEMARK_JAVA_OPTS": f"-Djava.io.tmpdir={DIR} {jvm}"},
        )
    p.said = lambda: (DIR / f"{name}.log").read_text(errors="replace").strip()
    PROCS.append(p)
    return p


def confine(p, cores):
    """Moves every thread of a running process, so that it may warm up on more cores than it then has."""
    for _ in range(2):
        for t in os.listdir(f"/proc/{p.pid}/task"):
            try:
                os.sched_setaffinity(int(t), cores)
            except OSError:
                pass


def small_pages(wanted):
    """For the processes that start from now on. Thousands of tiny tables would each take huge pages."""
    ctypes.CDLL(None).prctl(41, int(wanted), 0, 0, 0)


def cpu(pid):
    f = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(f[11]) + int(f[12])) / 100


def size_of(folder):
    total = 0
    for root, _, names in os.walk(folder):
        for n in names:
            try:
                total += os.lstat(os.path.join(root, n)).st_blocks * 512
            except OSError:
                pass
    return total


class Node:
    def __init__(s, c, name, role, *flags, cores=None, jvm="", machine=None):
        s.machine, s.ip = machine, machine.ip if machine else "10.91.0.1" if Machine.count else "127.0.0.1"
        s.c, s.name, s.role, s.flags, s.cores, s.jvm = c, name, role, list(flags), cores, jvm
        s.port, s.p, s.dir = next(PORTS), None, c.home / name
        s.url = f"http{'s' * c.tls}://{s.ip}:{s.port + 2}"

    def start(s):
        a = [
            TM,
            s.role,
            "--dir",
            s.dir,
            "--name",
            s.name,
            "--listen",
            f"{s.ip}:{s.port}",
            "--http",
            f"{s.ip}:{s.port + 2}",
        ]
        if s.role != "origin":
            a += ["--origin", s.c.urls]
        else:
            a += ["--wave-interval", "200ms"] + ["--peers", s.c.peers] * ("," in s.c.peers)
        s.p = spawn(
            s.name, (s.machine.enter if s.machine else []) + a + s.c.credentials(s.role) + s.flags, s.cores, s.jvm
        )
        return s

    def kill(s):
        s.p.kill()
        s.p.wait()

    def alive(s):
        return s.p.poll() is None

    def connect(s, t=10):
        if s.c.tls:
            return http.client.HTTPSConnection(s.ip, s.port + 2, timeout=t, context=s.c.context)
        return http.client.HTTPConnection(s.ip, s.port + 2, timeout=t)

    def call(s, path, body=None, t=10, table=None, method=None):
        c = s.connect(t)
        if table not in (None, "default"):
            path += "?&"["?" in path] + "table=" + table
        try:
            c.request(
                method or ("GET" if body is None else "POST"),
                path,
                body if body is None or isinstance(body, bytes) else json.dumps(body),
            )
            r = c.getresponse()
            return r.status, r.read()
        except (OSError, http.client.HTTPException) as e:
            return 0, repr(e).encode()
        finally:
            c.close()

    def get(s, path, table=None, t=10):
        return js(s.call(path, table=table, t=t)[1])

    def ready(s):
        return s.call("/readyz", t=3)[0] == 200

    def wait(s):
        must(s.name + " to be ready", s.ready, 120)
        return s

    def read(s, *keys, table=None, t=30):
        return js(s.call("/v1/read", {"keys": keys}, table=table, t=t)[1]).get("rows")


class Cluster:
    """cores has a list of cores for each origin."""

    def __init__(s, cores, *flags, tls=False, jvm="-Xmx2g", home=None, start=True, apart=False):
        s.tls, s.home = tls, home or memory_folder()
        if tls:
            subprocess.run(
                [TM, "credentials", "--out", DIR / "pki", "--shared"], check=True, capture_output=True, env=ENV
            )
            s.context = ssl.create_default_context(cafile=DIR / "pki/admin/ca.crt")
            s.context.check_hostname = False
            s.context.verify_flags = ssl.VERIFY_DEFAULT
            s.context.load_cert_chain(DIR / "pki/admin/tls.crt", DIR / "pki/admin/tls.key")
        s.origins = [
            Node(
                s,
                f"o{i + 1}",
                "origin",
                "--zone",
                f"z{i}",
                *flags,
                cores=own,
                jvm=jvm,
                machine=Machine() if apart else None,
            )
            for i, own in enumerate(cores)
        ]
        s.o, s.peers = s.origins[0], ",".join(f"{o.name}={o.ip}:{o.port}" for o in s.origins)
        s.urls = ",".join(o.url for o in s.origins)
        for o in s.origins * start:
            o.start()

    def credentials(s, role):
        return ["--credentials", DIR / "pki" / role] * s.tls

    def wait(s):
        for o in s.origins:
            o.wait()
        return s

    def node(s, name, role, *flags, **more):
        return Node(s, name, role, *flags, **more).start()

    def leader(s):
        return must("a leader", lambda: next((o for o in s.origins if o.get("/v1/status", t=2).get("leader")), None))

    def term(s):
        return must("a term", lambda: max(o.get("/v1/status", t=3).get("term", 0) for o in s.origins))

    def command(s, *a):
        return [TM, *map(str, [*a, *s.credentials("admin")]), "--origin", s.urls]

    def cli(s, *a, ok=True, t=150, quiet=False):
        began = now()
        r = subprocess.run(s.command(*a), stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=t, env=ENV)
        r.said, r.took = (r.stdout + r.stderr).strip().replace(f"{DIR}/", ""), now() - began
        if not quiet or (ok and r.returncode):
            note(*a, f"-> {r.returncode} in {r.took:.1f} s:", r.said[-600:])
        if ok and r.returncode:
            raise RuntimeError(f"{a[0]} failed")
        return r

    def create(s, table, builds=False):
        """A table that takes no builds can be read at once."""
        must(
            "the table " + table,
            lambda: s.o.call(f"/v1/tables/{table}?builds={str(builds).lower()}", b"")[0] in (200, 201, 409),
        )

    def publish(s, rows, *flags, table="default", **more):
        f = DIR / f"build-{time.monotonic_ns()}.jsonl"
        with open(f, "w") as out:
            out.writelines(json.dumps({"key": k, "tags": v}) + "\n" for k, v in rows)
        try:
            return s.cli("publish", f, "--at", s.head(table), "--table", table, *flags, **{"quiet": True, **more})
        finally:
            f.unlink()

    def head(s, table=None):
        return must("the head", lambda: [h] if (h := s.o.get("/v1/status", table).get("head")) is not None else None)[0]

    def write(s, changes, table=None, writer=None, seq=1, limit=60):
        """Repeats a write until it is answered for good."""
        each = itertools.cycle(s.origins)
        body = json.dumps({"writer": writer or f"w{time.monotonic_ns()}", "seq": seq, "changes": changes}).encode()
        code, out = must(
            "a write",
            lambda: (r := next(each).call("/v1/changes", body, table=table, t=30))[0] in (200, 400, 409, 413) and r,
            limit,
            0.05,
        )
        if code != 200:
            raise RuntimeError(out)
        return js(out)["last"]


def jdk():
    if not hasattr(jdk, "home"):
        jdk.home = subprocess.check_output(
            ["bash", "-c", 'source bin/common.sh; find_jdk; echo "$JAVA_HOME"'], text=True
        ).strip()
    return jdk.home


def java(name, main, *a, cores=None, jvm=()):
    """Runs one of the programs beside this file, which takes orders and gives figures as lines."""
    path = f"{(ROOT / 'out/cli/lib').resolve()}/*"
    if not (DIR / f"classes/{main}.class").exists():
        subprocess.run(
            [f"{jdk()}/bin/javac", "-proc:none", "-cp", path, "-d", DIR / "classes", HERE / f"{main}.java"], check=True
        )
    flags = [
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        f"-Djava.io.tmpdir={DIR}",
        "-XX:-UsePerfData",
        "-Dio.netty.leakDetection.level=disabled",
        "-XX:+ExitOnOutOfMemoryError",
    ]
    p = spawn(
        name,
        [f"{jdk()}/bin/java", *flags, *jvm, "-cp", f"{DIR}/classes:{path}", main, *a],
        cores,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    p.lines = []
    background(lambda: [p.lines.append({**js(line), "at": now()}) for line in p.stdout])
    return p


def order(p, line):
    p.stdin.write(line + "\n")
    p.stdin.flush()


class Load:
    """Java writers, one for each table, that add 1 to the tag n of uneven keys at a steady rate. See Load.java."""

    def __init__(s, c, tables, rate, keys=1000, pad=0, ttl=0, cores=None, name="load"):
        s.tables, s.keys = tables, keys
        s.p = java(
            name,
            "Load",
            c.urls,
            DIR / "pki/write" if c.tls else "-",
            ",".join(tables),
            rate,
            keys,
            pad,
            ttl,
            cores=cores,
            jvm=["-Xmx512m", "-XX:+UseSerialGC", "-Xmn32m"],
        )
        must("the load to start", lambda: any(x.get("saved") for x in s.p.lines))

    def worst(s, since, to=1e9):
        """The longest that a write waited, in seconds."""
        return max([x.get("worst_ms", 0) for x in s.p.lines if since < x["at"] <= to] or [0]) / 1000

    def stop(s):
        """Gives, for each table, how many increments were saved and how many have no known outcome."""
        order(s.p, "stop")
        return must("the load to end", lambda: next((x["totals"] for x in s.p.lines if "totals" in x), None), 100)

    def wrong_sums(s, node, totals):
        """The tables whose counters do not add up to what was saved."""
        wrong = {}
        for t, (saved, unknown) in totals.items():
            got = 0
            for first in range(0, s.keys, 50000):
                rows = must(
                    "a read",
                    lambda: node.read(*(f"k{i}" for i in range(first, min(s.keys, first + 50000))), table=t),
                    60,
                )
                got += sum(int(r.get("n", 0)) for r in rows if r)
            if not saved <= got <= saved + unknown:
                wrong[t] = (saved, got)
        return wrong


class Crowd:
    """Hosts without rows, in one process. See Followers.java. A cold crowd starts at once, and each of its hosts makes its own look-ups."""

    def __init__(s, c, tables, count, cold=False, cores=None, name="crowd"):
        small_pages(True)
        s.p = java(
            name,
            "Followers",
            c.urls,
            DIR / "pki/subscriber" if c.tls else "-",
            ",".join(tables),
            name,
            count,
            c.home,
            100,
            0 if cold else 20,
            "10.91.0.1" if Machine.count else "127.0.0.1",
            cores=cores,
            jvm=[
                "-Xmx2g",
                "-Xmn100m",
                "-XX:+UseParallelGC",
                "-XX:ParallelGCThreads=3",
                "-XX:ActiveProcessorCount=2",
                "-XX:TieredStopAtLevel=1",
                "-Xss256k",
            ],
        )
        small_pages(False)

    def current(s):
        return next((x["current"] for x in reversed(s.p.lines) if "current" in x), 0)


def run(scenario, limit=290):
    """The scenario returns whether the promise held, and a line that says what it expected and got."""

    def stop(*_):
        raise TimeoutError("the script was stopped, or ran out of time")

    signal.signal(signal.SIGTERM, stop)
    signal.signal(signal.SIGALRM, stop)
    signal.alarm(setting("LIMIT_S", limit))
    try:
        held, line = scenario()
        code = 0 if held else 1
    except BaseException as e:
        traceback.print_exc()
        code, line = 2, f"expected to reach the trigger, got {e!r}"
    signal.alarm(0)
    for p in PROCS:
        p.kill()
    for p in PROCS:
        p.wait()
    for end in ENDINGS:
        end()
    if keep := os.environ.get("KEEP_LOGS"):
        os.makedirs(keep, exist_ok=True)
        for f in [*DIR.glob("*.log"), *DIR.glob("*.jfr")]:
            shutil.copy(f, keep)
    for d in FOLDERS:
        shutil.rmtree(d, ignore_errors=True)
    sys.stderr.flush()
    print(line.replace(f"{DIR}/", "").replace("\n", " "), flush=True)
    os._exit(code)
