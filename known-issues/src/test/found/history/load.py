#!/usr/bin/env python3
"""Load and faults on real processes. It writes FOLDER/record/*.jsonl for check.py.
From a checkout's root, as root:  PORT_BASE=18000 load.py FOLDER SECONDS SEED [option=value ...]
It needs unshare, ip, nft and libxxhash, and runs in a network namespace of its own. OPT lists the options."""
import os, subprocess as sp, sys

sys.dont_write_bytecode = True
if not os.environ.get("UNSHARED"):
    sys.exit(
        sp.run(
            "unshare --net --mount --pid --fork --kill-child --mount-proc".split() + [sys.executable, *sys.argv],
            env={**os.environ, "UNSHARED": "1"},
        ).returncode
    )
import base64, contextlib, fcntl, struct, http.client, itertools, json, multiprocessing as mp, random, shutil, signal, socket, ssl, threading, time, traceback, uuid, zlib
from pathlib import Path
from model import holds, row_of

OPT = dict(
    origin="kill,kill,term,pause,pause,cut,deaf,mute,pair,lossy,reset,wipe,old,killall,noreply,members",
    server="kill,kill,term,pause,pause,cut,deaf,mute,pair,reset,wipe,wipe,old,old,killall,replace",  # Also outlast. With disks=1 any node can have power, powerall, eio and full, and the origins blackout.
    relay="kill,term,pause,cut,deaf,mute,upcut,reset,wipe,old,killall,cutall",
    host="kill,kill,term,pause,cut,deaf,mute,reset,wipe,old,old,reslice,reslice,quick_kills",
    jobs="changed,merge,merge,nightly,nightly,rewrite,revert,revert,revert,rollback,held",
    tables="default,caps,spend",
    placed="caps",
    place_at="0",
    servers="4",
    origins="3",
    tls="1",
    retention="48h",
    gap="6",
    longest="8",
    rows="1500",
    pace="1",
    lazy="2",
    restrict="1",
    fat="0",
    huge=".001",
    wide=".002",
    skew="",
    java="0",
    rewind="0",
    disks="0",
    width="30",
    frames="1ms",
    past="1",
    pipe_gap="2",
)
D, SECS, SEED = Path(sys.argv[1]).resolve(), int(sys.argv[2]), int(sys.argv[3])
OPT.update(a.split("=", 1) for a in sys.argv[4:])
(D / "record").mkdir(parents=True)
(D / "tmp").mkdir()
sp.run("ip link set lo up", shell=True, check=True)
TM, BASE, now, H, TLS = (
    str(Path.cwd() / "bin/tidemark"),
    int(os.environ.get("PORT_BASE", 18000)),
    time.time,
    "127.0.0.1:",
    OPT["tls"] == "1",
)
JVM = f"-XX:+UseSerialGC -XX:-AlwaysPreTouch -XX:-UseTransparentHugePages -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:CICompilerCount=1 -Xms64m -Xmx448m -Djava.io.tmpdir={D}/tmp"
ENV = {**os.environ, "TIDEMARK_JAVA_OPTS": JVM}
T0 = now()
TABLES = OPT["tables"].split(",")
BUILT = [t for t in TABLES if t != "spend"]
ROWS, PACE, LAZY = int(OPT["rows"]), float(OPT["pace"]), float(OPT["lazy"])
era, stage, lock, local, out = (
    mp.RawValue("i", 0),
    mp.RawValue("i", 0),
    threading.Lock(),
    threading.local(),
    None,
)  # 1 builds, 2 load, 3 no builds, 4 no writes, 5 no reads, 6 over
SCHEME, CREDS, CTX = "https://" if TLS else "http://", lambda who: ["--credentials", str(D / "pki" / who)] * TLS, None
if TLS:
    sp.run(
        [
            TM,
            "credentials",
            "--out",
            D / "pki",
            "origin",
            "relay",
            "admin",
            "table-server",
            "jw=write",
            *(f"s{i}=subscriber" for i in (1, 2, 3)),
        ],
        check=True,
        env=ENV,
        stdout=sp.DEVNULL,
    )
    CTX = ssl.create_default_context(cafile=D / "pki/admin/ca.crt")
    CTX.check_hostname = False
    CTX.verify_flags &= ~ssl.VERIFY_X509_STRICT
    CTX.load_cert_chain(D / "pki/admin/tls.crt", D / "pki/admin/tls.key")


def rec(k, **e):
    l = json.dumps({"k": k, "t1": now(), **e}, separators=(",", ":")) + "\n"
    with lock:
        out.write(l)


def note(*a):
    print(f"[{now() - T0:6.1f} {time.strftime('%T')}]", *a, flush=True)


def bg(f, *a):
    def run():
        try:
            f(*a)
        except Exception:
            traceback.print_exc()
            rec("harness_error", what=traceback.format_exc())

    t = threading.Thread(target=run, daemon=True)
    t.start()
    return t


def until(f, limit):
    end = now() + limit
    while now() < end:
        if v := f():
            return v
        time.sleep(0.2)


def js(b):
    try:
        return json.loads(b)
    except ValueError:
        return {}


def lines(b):
    return json.loads(b"[" + b",".join(b.splitlines()) + b"]")


def blob(ls):
    return base64.b64encode(
        zlib.compress(json.dumps([[l["key"], row_of(l["tags"], l.get("expires"))] for l in ls]).encode(), 1)
    ).decode()


class Node:
    def __init__(s, name, role, i):
        s.name, s.role, s.port, s.gid, s.zone, s.p, s.busy, s.dir = (
            name,
            role,
            BASE + 5 * i,
            62000 + i,
            f"z{i % (3 if role == 'table-server' else 2)}",
            None,
            False,
            D / name / "data",
        )
        s.run, s.member, s.slices = (
            mp.RawValue("i", 0),
            mp.RawValue("i", 0),
            {t: mp.RawArray("i", [0, 1]) for t in TABLES},
        )

    def start(s):
        log = open(D / f"{s.name}.log", "ab")
        s.run.value += 1
        if not s.dir.parent.exists():
            s.dir.parent.mkdir()
            if OPT["disks"] == "1":
                sp.run(
                    [
                        "mkfs.ext4",
                        "-q",
                        "-m0",
                        "-b4096",
                        "-E",
                        "lazy_itable_init=1,lazy_journal_init=1",
                        D / f"{s.name}.img",
                        "450M",
                    ],
                    check=True,
                    stdout=sp.DEVNULL,
                )
                s.mount()
        a = [
            TM,
            s.role,
            "--dir",
            s.dir,
            "--name",
            s.name,
            "--zone",
            s.zone,
            "--listen",
            H + str(s.port),
            "--http",
            H + str(s.port + 2),
            *CREDS(s.name if s.role == "subscriber" else s.role),
        ]
        if s.role == "origin":
            a += (
                ["--join", urls(s)]
                if changed
                else ["--peers", ",".join(f"{o.name}={H}{o.port}" for o in origins())]
                if len(origins()) > 1
                else []
            )
            a += ["--wave-interval", "400ms", "--log-retention", OPT["retention"], "--disk-reserve", "16MiB"]
        else:
            a += ["--origin", urls()] + ["--relay", RELAYS] * (s.role != "table-server")
        if s.role == "subscriber":
            a += [
                "--resp",
                H + str(s.port + 3),
                "--table",
                ",".join(t + f":{i}/{n}" * (n > 1) for t, (i, n) in s.slices.items()),
            ] + ["--frame-interval", OPT["frames"]] * (s.name != "s3" and bool(OPT["frames"]))
        rec("start", node=s.name, run=s.run.value, role=s.role, slices={t: list(v) for t, v in s.slices.items()})
        log.write(f"=== start {s.run.value} at {now() - T0:.1f}\n".encode())
        log.flush()
        sign = OPT["skew"] and dict(o1="+" * (OPT["origins"] != "1"), r1="-", t1="+", t2="-", s1="-").get(s.name)
        env = ENV | (
            dict(
                LD_PRELOAD=str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
                FAKETIME=sign + OPT["skew"],
                FAKETIME_DONT_FAKE_MONOTONIC="1",
                FAKETIME_FORCE_MONOTONIC_FIX="0",
            )
            if sign
            else {}
        )
        s.p = sp.Popen(
            list(map(str, a)), stdin=sp.DEVNULL, stdout=log, stderr=log, env=env, group=s.gid, start_new_session=True
        )

    def mount(s):
        sp.run(
            ["mount", "-o", "loop,commit=600,noauto_da_alloc,noinit_itable", D / f"{s.name}.img", s.dir.parent],
            check=True,
        )

    def cut_power(s):
        """Stops the node's own file system, which keeps only what was synced."""
        fd = os.open(s.dir.parent, os.O_RDONLY)
        assert os.major(os.fstat(fd).st_dev) == 7 and os.fstat(fd).st_dev != D.stat().st_dev, "not its own loop device"
        fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))
        os.close(fd)

    def remount(s):
        assert until(lambda: not sp.run(["umount", s.dir.parent], stderr=sp.DEVNULL).returncode, 20)
        s.mount()

    def kill(s):
        p, s.p = s.p, None
        if p and p.poll() is not None:
            rec("died", node=s.name, exit=p.returncode)
            note("DIED", s.name, p.returncode)
        if p:
            p.kill()
            p.wait()

    def signal(s, n):
        s.p and s.p.send_signal(n)

    def connect(s, t=None):
        return (
            http.client.HTTPSConnection("127.0.0.1", s.port + 2, context=CTX, timeout=t)
            if TLS
            else http.client.HTTPConnection("127.0.0.1", s.port + 2, timeout=t)
        )

    def call(s, path, body=None, t=3, method=None, table=None):
        pool = local.__dict__
        run, c = pool.pop(s.port, (None, None))
        if run != s.run.value:
            run, c = s.run.value, s.connect()
        if table:
            path += "?&"["?" in path] + "table=" + table
        try:
            c.timeout = t
            c.sock and c.sock.settimeout(t)
            c.request(
                method or ("GET" if body is None else "POST"), path, None if body is None else json.dumps(body).encode()
            )
            r = c.getresponse()
            b = r.read()
            pool[s.port] = run, c
            return r.status, b, r.headers
        except (OSError, http.client.HTTPException):
            c.close()
            return 0, b"", {}

    def get(s, path, **k):
        return js(s.call(path, **k)[1])

    def ready(s):
        return s.call("/readyz", t=1)[0] == 200


N = [
    Node(n, r, i)
    for i, (n, r) in enumerate(
        [("r1", "relay"), ("r2", "relay")]
        + [(f"s{i}", "subscriber") for i in (1, 2, 3)]
        + [(f"o{i}", "origin") for i in range(1, 13)]
        + [(f"t{i}", "table-server") for i in range(1, 15)]
    )
]
R, S, O, T, changed = N[:2], N[2:5], N[5:17], N[17:], False
RELAYS = ",".join(f"{SCHEME}{H}{n.port + 2}" for n in R)
for n in O[: int(OPT["origins"])] + T[: int(OPT["servers"])]:
    n.member.value = 1
for t in TABLES:
    S[1].slices[t][:] = [1, 2]


def origins():
    return [o for o in O if o.member.value]


def servers():
    return [o for o in T if o.member.value]


def origin():
    return random.choice(origins())


def urls(but=None):
    return ",".join(f"{SCHEME}{H}{o.port + 2}" for o in origins() if o is not but)


def cli(*a, t=90, kill=None):
    p = sp.Popen(
        [TM, *map(str, a), "--origin", urls(), *CREDS("admin")],
        stdout=sp.PIPE,
        stderr=sp.PIPE,
        text=True,
        env=ENV,
        start_new_session=True,
    )
    try:
        o, e = p.communicate(timeout=kill or t)
    except sp.TimeoutExpired:
        p.kill()
        o, e = p.communicate()
    return p.returncode, o, e


@contextlib.contextmanager
def ticket(t, lifetime=15000):
    name = until(lambda: origin().get(f"/v1/tickets?lifetime_ms={lifetime}", method="POST", table=t).get("ticket"), 20)
    try:
        yield name
    finally:
        name and until(
            lambda: origin().call(f"/v1/tickets/{name}", method="DELETE", table=t)[0] == 200, lifetime / 1000
        )


# Keys. Builds do anything to u and e rows, and set only b tags in a rows. The bad writers, who are reverted, touch only a, r and g rows. e and g rows are erased.
NAMES = ["t0", "t1", "t2", "n0", "n1"]


def key(r, kinds="uuuuaarreg"):
    k = r.choice(kinds)
    return k + str(
        r.randrange(dict(u=r.choice([8, 200, ROWS]), a=r.choice([6, 80]), r=r.choice([6, 80]), e=25, g=25)[k])
    )


def value(r):
    return r.choice(
        [
            "",
            "007",
            "-0",
            "1.50",
            "1e3",
            str(r.getrandbits(66)),
            str(r.getrandbits(20)),
            r.randbytes(3).hex(),
            r.randbytes(r.randrange(40)).hex(),
        ]
    )


def life(r):
    d = r.random()
    return (
        {}
        if d < 0.5
        else {"ttl": f"{r.choice([1, 3, 9, 30, 100000])}s"}
        if d < 0.7
        else {"ttl": f"{r.choice([3, 9, 30])}s", "made": int(now()) - r.randrange(4)}
        if d < 0.75
        else {"expires": int(now()) + r.choice([r.randint(-2, 14), r.randint(10, 90)])}
    )


def change(r, bad):
    k, d = key(r, "aarrg") if bad else key(r), r.random()
    if r.random() < float(OPT["wide"]):  # Wide rows, which grow past a page and shrink again.
        k, names = k[0] + "0" if k[0] in "uar" else "u0", [
            f"d{i}" for i in r.sample(range(1500), r.choice([1, 30, 400]))
        ]
        return {
            "key": k + "w",
            **(
                {"op": "set_tags", "tags": {n: value(r) for n in names}, **life(r)}
                if d < 0.55
                else {"op": "remove_tags", "names": sorted(names)}
            ),
        }
    if k[0] in "eg" and d < 0.025:
        c = {"op": "erase"}
    elif k[0] in "eg" and d < 0.08:
        c = {"op": "unerase"}
    elif d < 0.4:
        c = {"op": "increment", "name": r.choice(["n0", "n1"]), "by": r.randint(-5, 9), **life(r)}
    elif d < 0.72:
        c = {"op": "set_tags", "tags": {n: value(r) for n in r.sample(NAMES[:3], r.randint(1, 2))}, **life(r)}
    elif d < 0.9 or bad and k[0] == "a":
        c = {"op": "remove_tags", "names": sorted(r.sample(NAMES, r.randint(1, 5)))}
    elif d < 0.96:
        c = (
            {"op": "put", "tags": {r.choice(["t0", f"x{r.randrange(3000)}"]): value(r)}, **life(r)}
            if d < 0.955
            else {"op": "put", "tags": {}}
        )
    else:
        c = {"op": "delete"}
    return {**c, "key": k}


def changes(r, wid, bad):
    """Each write begins by naming itself in a row of its own writer, and counts itself."""
    who = wid.split(".")[0]
    cs = [
        {"op": "put", "key": "last-" + who, "tags": {"id": wid}},
        {"op": "increment", "key": "total", "name": "n", "by": 1},
    ]
    cs += [change(r, bad) for _ in range(2000 if r.random() < float(OPT["huge"]) else r.choice([0, 1, 3, 8, 20]))]
    d = r.random()
    if bad:
        return cs
    if r.random() < float(OPT["fat"]):
        cs.append({"op": "put", "key": f"F{r.randrange(4)}", "tags": {"v": r.randbytes(200000).hex()}})
    if d < 0.04:
        cs.append(
            {
                "op": "set_tags",
                "key": f"z{r.randrange(2)}",
                "tags": {"z": r.choice(["text", "1", "2", "9223372036854775806"])},
            }
        )
    elif d < 0.12:
        cs.append({"op": "increment", "key": f"z{r.randrange(2)}", "name": "z", "by": 1})
    return cs


def slim(cs):
    return [{**c, "tags": {n: x[0] for n, x in row_of(c["tags"], None).items()}} if "tags" in c else c for c in cs]


def post(r, t, wid, body, **more):
    o, t0 = origin(), now()
    code, b, _ = o.call("/v1/changes", body, r.choice([0.01, 0.3, 2, 2, 4, 4, 4, 4]), table=t)
    a = js(b)
    rec(
        "answer",
        table=t,
        id=wid,
        t0=t0,
        code=code,
        node=o.name,
        **more,
        **{k: a[k] for k in ("first", "last", "error", "next_seq", "offset") if k in a},
    )
    return code, a


def settle(r, t, wid, body):
    while stage.value < 5:
        code, a = post(r, t, wid, body)
        if code in (200, 400, 413) or code == 409 and a.get("error") not in ("table_frozen", "table_full"):
            return code, a
        time.sleep(0.08)
    return 0, {}


def writer(t, kind, name):
    r, seq, off, done = random.Random(f"{SEED}{t}{name}"), 1, -1, []
    until(lambda: stage.value >= 2, 300)
    if kind == "source":
        settle(r, t, "", {"source": name, "after": -1, "through": -1, "changes": []})
    for i in itertools.count():
        time.sleep(
            r.random()
            * PACE
            * random.Random(f"{SEED}{t}{int(now() - T0) // 6}").choice([3, 0.5, 0.3, 0.1, 0.03])
            * (2 if name[:3] == "bad" else 1)
        )
        if stage.value >= 4:
            return
        if done and done[-1][2] != era.value:
            done = []
        wid = f"{name}.{i}"
        my_era = era.value
        cs = changes(r, wid, name[:3] == "bad")
        body = {"changes": cs}
        if kind == "source":
            end = off
            for c in cs:
                end += r.choice([1, 1, 3]) if end == off or r.random() < 0.8 else 0
                c["offset"] = end
            body.update(source=name, after=off, through=end, generation=0)
        else:
            body.update(writer=name, seq=seq)
        rec("write", table=t, id=wid, kind=kind, who=name, changes=slim(cs), through=body.get("through"))
        code, a = settle(r, t, wid, body)
        done.append((wid, body, my_era))
        if code == 409 and era.value and (a.get("error") == "skipped_number" or a.get("offset", off) < off):
            seq, off, done = a.get("next_seq"), a.get("offset"), []
            continue  # The origins went back.
        if code == 400:
            time.sleep(r.random() * 0.2)
            post(r, t, wid, body, late=True)
            settle(r, t, "", {**body, "changes": []})
        if kind == "source":
            off = end
        else:
            seq += 1
        if r.random() < 0.05 and OPT["rewind"] == "0":
            post(r, t, *r.choice(done[-40:])[:2], late=True)
        del done[:-40]


def java_writer():
    """Bursts of writes through a Java Writer. Some hold only an erasure, which no freeze or limit may stop."""
    jdk = sp.check_output(["bash", "-c", "source bin/common.sh; find_jdk; echo $JAVA_HOME"], text=True).strip()
    p = sp.Popen(
        [
            f"{jdk}/bin/java",
            "@conf/jvm/all",
            *JVM.split(),
            "-cp",
            f"{Path.cwd()}/out/cli/lib/*",
            Path(__file__).with_name("Feeder.java"),
            urls(),
            *CREDS("jw")[1:],
        ],
        stdin=sp.PIPE,
        stdout=sp.PIPE,
        stderr=open(D / "writer.log", "w"),
        text=True,
    )
    pump, r, ids = bg(lambda: [rec("answer", **js(l)) for l in p.stdout]), random.Random(f"{SEED}j"), itertools.count()
    time.sleep(6)
    while stage.value < 4:
        time.sleep(r.random() * PACE * 0.4)
        t = r.choice(TABLES)
        for _ in range(r.choice([1, 1, 3, 12])):
            wid = f"jw.{next(ids)}"
            cs = [{"op": "erase", "key": "gone-" + wid}] if r.random() < 0.15 else changes(r, wid, False)
            rec("write", table=t, id=wid, kind="java", who="jw", changes=slim(cs), through=None)
            print(
                t,
                wid,
                *(
                    " ".join(
                        map(
                            str,
                            [
                                c["op"],
                                c["key"],
                                c.get("ttl", c.get("expires", "")),
                                c.get("made", ""),
                                *itertools.chain(*c.get("tags", {}).items()),
                                *c.get("names", []),
                                *([c["name"], c["by"]] if "by" in c else []),
                            ],
                        )
                    )
                    for c in cs
                ),
                sep="\t",
                file=p.stdin,
                flush=True,
            )
            time.sleep(r.random() * 0.006)
    p.stdin.close()
    pump.join(15)


def restrictor(t):
    r = random.Random(f"{SEED}x{t}")
    until(lambda: stage.value >= 2, 300)
    while not until(lambda: stage.value >= 3, r.uniform(8, 25) / int(OPT["restrict"])):
        kind, who = r.choice(
            [
                ("writer", "bad0"),
                ("writer", "src"),
                ("writer", "jw"),
                ("writes", ""),
                ("writes", ""),
                ("builds", ""),
                ("size", ""),
            ]
        )
        q = f"/v1/restrictions?kind={kind}" + f"&writer={who}" * bool(who) + "&max_bytes=1000" * (kind == "size")
        t0 = now()
        with ticket(t) as name:
            a = name and origin().get(q + f"&ticket={name}", method="POST", table=t)
            t1 = now()
        time.sleep(r.uniform(0.3, 2))
        lifting = now()
        while True:
            with ticket(t) as name:
                if name and origin().call(q + f"&ticket={name}", method="DELETE", table=t)[0] == 200:
                    break
        rec(
            "restricted",
            table=t,
            kind=kind,
            who=who,
            t0=t0,
            answered=t1 if a and "restrictions" in a else None,
            position=(a or {}).get("position"),
            lifting=lifting,
        )


def listing(t, last={}):
    o, t0 = origin(), now()
    if v := o.get("/v1/versions", t=0.7, table=t).get("versions"):
        v = [{k: x.get(k) for k in ("version", "state", "id", "rollback_of", "commit", "note", "reverted")} for x in v]
        rec(
            "versions",
            table=t,
            node=o.name,
            t0=t0,
            versions=[x for x in v if x not in last.get((t, era.value), [])],
            newest=v[-1]["version"],
            live=max([x["version"] for x in v if x["state"] == "live"], default=0),
        )
        last[t, era.value] = v
    return v or []


def tailer(t):
    have = my_era = 0
    while stage.value < 6:
        if my_era != era.value:
            have, my_era = 0, era.value
        time.sleep(0.25)
        o, at, t0 = origin(), max(0, have - random.choice([0, 0, 9])), now()
        code, b, _ = o.call(f"/v1/log?after={at}&positions=true&copy=true", t=2, table=t)
        if code == 200 and my_era == era.value:
            l = slim(lines(b))
            rec("log", table=t, node=o.name, t0=t0, after=at, lines=l)
            have = max(have, at + len(l))
        listing(t)


def keys(r):
    return list(
        {
            "build",
            "total",
            "last-w0",
            f"z{r.randrange(2)}",
            *(key(r) for _ in range(12)),
            *[r.choice("uar") + "0w"] * (r.random() < 0.05),
        }
    )


def reader(node):
    r = random.Random()
    while stage.value < 5:
        time.sleep(0.05 * LAZY * (1 if node else 3))
        n, t = node or origin(), r.choice(TABLES)
        run = n.run.value
        ks = [k for k in keys(r) if holds(n.slices[t], k)] if r.random() < 0.97 else keys(r)
        if not ks:
            continue
        t0 = now()
        code, b, _ = n.call(
            "/v1/read", {"keys": ks, "expires": True}, 12 if node else r.choice([0.5, 0.5, 10]), table=t
        )
        t1 = now()
        a = js(b)
        who = dict(table=t, node=n.name, run=run, t0=t0, t1=t1, via="http" if node else "origin")
        if run != n.run.value:
            continue
        if code == 200:
            rec(
                "read",
                **who,
                version=a["version"],
                position=a["position"],
                time=a["time"],
                stale=a.get("staleness_ms"),
                rows={k: row_of(x, e) for k, x, e in zip(ks, a["rows"], a["expires"])},
            )
        elif code:
            rec(
                "refusal",
                **who,
                code=code,
                error=a.get("error"),
                keys=ks if code == 421 else None,
                message=a.get("message", "")[:250],
            )


def dump(n, t):
    run, t0 = n.run.value, now()
    code, b, _ = n.call("/v1/dump", t=8, table=t)
    t1 = now()
    if code == 200 and run == n.run.value:
        h, *ls = lines(b)
        rec(
            "read",
            via="dump",
            table=t,
            node=n.name,
            run=run,
            t0=t0,
            t1=t1,
            version=h["version"],
            position=h["position"],
            time=h["time"],
            stale=h["staleness_ms"],
            stated=h["rows"],
            blob=blob(ls),
        )


def dumper():
    while not until(lambda: stage.value >= 5, random.random() * 3 * LAZY):
        dump(random.choice(S), random.choice(TABLES))


def statuses():
    while stage.value < 5:
        time.sleep(0.4)
        n = random.choice(S)
        run, t0 = n.run.value, now()
        for t, a in n.get("/v1/status", t=0.5).get("tables", {}).items() if run == n.run.value else []:
            rec(
                "status",
                table=t,
                node=n.name,
                run=run,
                t0=t0,
                stale=a.get("staleness_ms"),
                **{k: a.get(k) for k in ("state", "position", "version", "repairs", "reason")},
            )


def past():
    r = random.Random()
    until(lambda: stage.value >= 2, 300)
    began = now()
    while stage.value < 5 and OPT["past"] != "0":
        time.sleep(0.5 * LAZY / float(OPT["past"]))
        o, t, k, d, t0 = origin(), r.choice(TABLES), key(r, "uuaarreegg"), r.random(), now()
        at = int(now() - r.choice([r.uniform(0, 4), r.uniform(0, 20), r.uniform(0, now() - began)]))
        who = dict(table=t, node=o.name, t0=t0)
        if d < 0.5:
            what = "past"
            code, b, _ = o.call(f"/v1/history/read?at_time={at}", {"keys": [k]}, 10, table=t)
            code == 200 and rec(what, **who, key=k, at=at, answer=js(b))
        elif d < 0.88:
            what, since, tag = "history", r.choice([None, at]), r.choice([None, None, "n0"])
            code, b, _ = o.call(
                "/v1/history?limit=60" + f"&since={since}" * bool(since) + f"&tag={tag}" * bool(tag),
                {"keys": [k]},
                10,
                table=t,
            )
            code == 200 and rec(what, **who, key=k, since=since, tag=tag, answer=js(b))
        elif d < 0.95:
            what = "past_export"
            code, b, h = o.call(f"/v1/export?at_time={at}", t=15, table=t)
            code == 200 and rec(what, **who, at=at, blob=blob(lines(b)))
        else:
            vs = [v["version"] for v in listing(t)[-5:]] or [1]
            what = "diff"
            code, b, _ = o.call(f"/v1/diff?from={r.choice(vs)}&to={r.choice(vs)}", t=15, table=t)
            code == 200 and rec(what, **who, answer={k: v for k, v in js(b).items() if k != "tags"})
        if code not in (0, 200):
            rec(
                "past_refusal",
                **who,
                what=what,
                at=at,
                code=code,
                error=js(b).get("error"),
                message=js(b).get("message", "")[:300],
            )


def resp(f):
    l = f.readline()
    if not l.endswith(b"\r\n"):
        raise OSError
    t, v = l[:1], l[1:-2]
    if t == b"*":
        return None if int(v) < 0 else [resp(f) for _ in range(int(v))]
    if t == b"$":
        return None if int(v) < 0 else f.read(int(v) + 2)[:-2].decode()
    return int(v) if t == b":" else (t + v).decode()


def redis(n):
    r = random.Random()
    while stage.value < 5:
        try:
            run = n.run.value
            with socket.create_connection(("127.0.0.1", n.port + 3), 12) as c:
                f = c.makefile("rb")
                while stage.value < 5 and run == n.run.value:
                    time.sleep(0.15 * LAZY)
                    t = r.choice(TABLES)
                    if not (ks := [k for k in keys(r) if holds(n.slices[t], k)]):
                        continue
                    cmds = [
                        ["SELECT", "0" if t == "default" else t],
                        ["MULTI"],
                        *(["TM.HGETALL", k] for k in ks),
                        ["EXEC"],
                    ]
                    t0 = now()
                    c.sendall(
                        "".join(f"*{len(x)}\r\n" + "".join(f"${len(w)}\r\n{w}\r\n" for w in x) for x in cmds).encode()
                    )
                    got = [resp(f) for _ in cmds]
                    a = got[-1]
                    if got[0] == "+OK" and isinstance(a, list):
                        rec(
                            "read",
                            via="redis",
                            table=t,
                            node=n.name,
                            run=run,
                            t0=t0,
                            version=a[0][0],
                            position=a[0][1],
                            stale=a[0][2],
                            split=len({tuple(x[:2]) for x in a}) > 1,
                            values={
                                k: None if x[3] is None else dict(zip(x[3][::2], x[3][1::2])) for k, x in zip(ks, a)
                            },
                        )
        except (OSError, ValueError):
            time.sleep(0.2)


def watcher(n, t):
    r = random.Random()
    while stage.value < 5:
        time.sleep(0.5)
        run, prefix, slow = n.run.value, r.choice(["u1", "a", "r", "e", ""]), r.random() < 0.3
        wid, events, end, t0, c = r.random(), [], now() + r.uniform(10, 90), now(), n.connect(15)
        try:
            c.request("GET", f"/v1/watch?table={t}&prefix={prefix}")
            a = c.getresponse()
            while (
                a.status == 200
                and run == n.run.value
                and now() < end
                and stage.value < 5
                and (l := a.readline()).endswith(b"\n")
            ):
                e = json.loads(l)
                if e["event"] == "reset":
                    events.append(e["reason"])
                if e["event"] == "changed":
                    events.append([e["key"], *(row_of(e[x], e.get(x + "_expires")) for x in ("before", "after"))])
                if e["event"] == "synced":
                    rec(
                        "synced",
                        via="watch",
                        table=t,
                        node=n.name,
                        run=run,
                        id=wid,
                        prefix=prefix,
                        t0=t0,
                        stale=e["staleness_ms"],
                        events=events,
                        **{k: e[k] for k in ("version", "position", "time")},
                    )
                    events = []
                    if slow and r.random() < 0.01:
                        time.sleep(r.random() * 6)
        except (OSError, http.client.HTTPException):
            pass
        finally:
            c.close()


def soon(r):
    return r.choice([0, 0, 0, int(now()) + r.choice([10**6, r.randint(-3, 9), r.randint(0, 90)])])


def fresh(r):
    return {n: [r.randbytes(int(OPT["width"])).hex(), soon(r)] for n in r.sample(NAMES[:3], 2)}


def line_of(k, row):
    if row is None:
        return json.dumps({"key": k, "deleted": True})
    return json.dumps(
        {
            "key": k,
            "tags": {n: x and x[0] for n, x in row.items()},
            **({"expires": e} if (e := {n: x[1] for n, x in row.items() if x and x[1]}) else {}),
        }
    )


def publish(r, t, b, kind, base, stamp, rows, rest, flags):
    folder = D / b
    folder.mkdir()
    (folder / "_stamp.json").write_text(json.dumps(stamp | ({} if kind == "merge" else {"expired_by": 0})))
    (folder / "rows.jsonl").write_text(
        "".join(l + "\n" for k, l in rest.items() if k not in rows)
        + "".join(line_of(k, x) + "\n" for k, x in rows.items() if x is not None or kind in ("changed", "merge"))
    )
    rec("build", table=t, id=b, kind=kind, base=base, at=stamp["position"], rows=rows)
    kill = kind != "first" and r.random() < 0.08
    for attempt in range(1 + kill):
        t0 = now()
        code, o, e = cli(
            "publish",
            folder,
            "--table",
            t,
            "--json",
            "--id",
            b,
            "--force=size,content",
            *flags,
            kill=r.uniform(1, 4) if kill and not attempt else None,
        )
        a = js(o)
        a.pop("tags", 0)
        rec("published", table=t, id=b, t0=t0, exit=code, out=a)
        note("publish", b, kind, *flags, code, a.get("version") or (o or e).strip()[:250], f"{now() - t0:.1f}s")
    if code < 0:
        time.sleep(16)
    shutil.rmtree(folder)
    return code == 0


def settled(t, limit=25):
    return until(lambda: (v := listing(t)) and v[-1]["state"] == "live", limit)


def rollback(r, t, to=None):
    o = None
    with ticket(t, 45000) as name:
        for _ in range(200 * bool(name)):
            o, t0 = origin() if _ % 20 == 0 else o, now()
            code, a, _h = o.call(
                f"/v1/rollback?ticket={name}" + r.choice(["", "&one_wave=true"]) + f"&to={to}" * bool(to),
                method="POST",
                t=3,
                table=t,
            )
            to = to or js(a).get("rollback_of")
            if code in (200, 400, 404, 409, 410, 428):
                rec("rollback", table=t, to=to, t0=t0, code=code, out=js(a))
                return note("rollback", t, to, code, a[:150])
            time.sleep(0.1)


def job(r, t, b, kind):
    if kind == "rollback":
        vs = [v["version"] for v in listing(t)[-4:]]
        return rollback(r, t, r.choice(vs) if vs and r.random() < 0.6 else None)
    if kind == "revert":
        who, since = r.choice(["bad0", "bad1"]), max(
            int(T0), int(now() - r.choice([r.uniform(2, 15), r.uniform(5, 90)]))
        )
        to = r.choice([None, since + r.randint(0, 20)])
        t0 = now()
        over = t in BUILT or r.random() < 0.5
        code, o, e = cli(
            "revert",
            "--table",
            t,
            "--json",
            "--writer",
            who,
            "--since",
            since,
            *["--until", to] * bool(to and to < t0),
            *["--over-builds"] * over,
            *r.choice([[], ["--one-wave"]]),
        )
        a = js(o)
        a.pop("tags", 0)
        rec("revert", table=t, t0=t0, who=who, since=since, until=to if to and to < t0 else None, exit=code, out=a)
        note("revert", t, who, code, a.get("version", (o or e).strip()[:250]), f"{now() - t0:.1f}s")
        return code < 0 and time.sleep(16)
    t0 = now()
    code, a, _ = origin().call("/v1/cuts?lifetime_ms=400000", method="POST", t=4, table=t)
    cut = js(a)
    if code != 200:
        return
    try:
        at, base, whole = cut["position"], cut["version"], kind in ("nightly", "rewrite")
        rec("cut", table=t, t0=t0, position=at)
        stamp = {k: cut[k] for k in ("position", "log_id", "chain", "point")} | {"cut": cut["name"]}
        rest = {}
        if r.random() < 0.5:
            origin().call(f"/v1/cuts/{cut['name']}/prepare", method="POST", table=t)
        time.sleep(r.choice([0, 0, 1, 3]))
        flags = ["--hold"] if kind == "held" else r.choice([[], ["--one-wave"]])
        kind = "changed" if kind == "held" else kind
        if kind != "merge":
            for _ in range(6):
                o, t0 = origin(), now()
                code, a, h = o.call(f"/v1/export?at={at}&cut={cut['name']}", t=15, table=t)
                if code == 200:
                    break
                time.sleep(1)
            else:
                return note("export failed", t, code, a[:200])
            ls = lines(a)
            base = int(h["Tidemark-Version"])
            rec("read", via="export", table=t, node=o.name, t0=t0, version=base, position=at, blob=blob(ls))
            rest = dict(zip((l["key"] for l in ls), a.decode().splitlines()))

        def old(k):
            return row_of((l := json.loads(rest[k]))["tags"], l.get("expires")) if k in rest else None

        rows = {"build": {"id": [b, 0]}}
        for k in (
            [key(r, "uuuae") for _ in range(r.choice([10, 150]))]
            + ["u0w", "a0w"]
            + [
                f"u{i}"
                for i in r.sample(
                    range(ROWS), int(ROWS * (r.choice([0.4, 1]) if kind == "rewrite" else r.choice([0, 0.03])))
                )
            ]
        ):
            x, d, mine = old(k) or {}, r.random(), r.choice(["b0", "b1"])
            if kind == "merge":
                rows[k] = (
                    {mine: [b, soon(r)] if d < 0.7 else None}
                    if k[0] == "a"
                    else None
                    if d < 0.05
                    else {n: r.choice([None, [b, soon(r)]]) for n in r.sample(["b0", "b1", "t0", "t1"], 2)}
                    | ({"n0": [str(r.randrange(999)), soon(r)]} if d > 0.8 else {})
                )
            elif k[0] == "a":
                if d < 0.7 or mine in x:
                    rows[k] = x | {mine: [b, soon(r)]} if d < 0.7 else {n: v for n, v in x.items() if n != mine}
            else:
                n0 = x.get("n0", ["0", 0])
                rows[k] = (
                    x | {mine: [b, soon(r)], "n0": [str(int(n0[0]) + 1000), n0[1]]}
                    if d < 0.35
                    else {n: [v[0], soon(r)] for n, v in x.items()}
                    if d < 0.45
                    else {}
                    if d < 0.48
                    else None
                    if d < 0.54
                    else fresh(r)
                )
        for i in range(r.choice([0, 1, 2, 3]) * whole):  # Hourly builds and reverts go out while the nightly job runs.
            if stage.value < 3 and settled(t):
                job(r, t, f"{b}.h{i}", r.choice([x for x in ("changed", "merge", "revert") if x in OPT["jobs"]]))
        if not settled(t):
            return
        ok = publish(
            r,
            t,
            b,
            kind,
            base,
            stamp,
            rows,
            rest if whole else {},
            flags + dict(changed=["--changed-only"], merge=["--merge"]).get(kind, []),
        )
        if "--hold" in flags and ok:
            time.sleep(r.random() * 4)
            rollback(r, t) if r.random() < 0.6 else resume(t)
    finally:
        until(lambda: origin().call(f"/v1/cuts/{cut['name']}", method="DELETE", table=t)[0] in (200, 404), 5)


def resume(t):
    with ticket(t) as name:
        name and origin().call(f"/v1/rollout/resume?ticket={name}", method="POST", table=t)


def pipeline(t):
    r = random.Random(f"{SEED}p{t}")
    until(lambda: stage.value, 200)
    for i in range(4 * (t in BUILT)):
        if publish(
            r,
            t,
            f"{t}.first{i}",
            "first",
            None,
            {"position": 0},
            {k: fresh(r) for k in [f"u{i}" for i in range(ROWS)] + [f"{c}{i}" for c in "aer" for i in range(20)]},
            {},
            [],
        ):
            break
    until(lambda: stage.value >= 2, 200)
    for i in itertools.count():
        if until(lambda: stage.value >= 3, r.random() * float(OPT["pipe_gap"]) * (1 if t in BUILT else 6) + 0.1):
            break
        if not settled(t, 12):
            resume(t)
            continue
        if kinds := [x for x in OPT["jobs"].split(",") if x and (t in BUILT or x in ("revert", "rollback"))]:
            job(r, t, f"{t}.{i}", r.choice(kinds))
    with idle.get_lock():
        idle.value += 1
    while stage.value < 5:
        settled(t, 3) or resume(t)
        time.sleep(1)


idle = mp.Value("i", 0)


def nft(text):
    sp.run(["nft", "-f", "-"], text=True, check=True, input=text)


numbers = itertools.count()


@contextlib.contextmanager
def blocked(*flows, verdict="drop"):
    """Each flow is (senders, receivers). A node's own connections carry its group id as their mark; receivers of None are the clients."""
    name, rules = f"f{next(numbers)}", ""
    ports = lambda ns: "{" + ",".join(f"{n.port},{n.port + 2}" for n in ns) + "}"
    marks = lambda ns: "{" + ",".join(str(n.gid) for n in ns) + "}" if ns else "0"
    for a, b in flows:
        rules += (
            f"ct mark {marks(a)} ct direction original tcp dport {ports(b)} {verdict}\n" if b else ""
        ) + f"ct mark {marks(b)} ct direction reply tcp sport {ports(a)} {verdict}\n"
    nft(f"table ip {name} {{ chain o {{ type filter hook output priority 10;\n{rules} }}\n}}\n")
    try:
        yield
    finally:
        nft(f"delete table ip {name}\n")


def all_ready(group, limit=100):
    if until(lambda: all(o.ready() for o in group()), limit):
        return True
    rec(
        "stuck",
        what=group.__name__,
        status=(
            st := {
                o.name: {t: x.get("reason") for t, x in o.get("/v1/status").get("tables", {}).items()}
                for o in group()
                if not o.ready()
            }
        ),
    )
    note("STUCK", st)


def ask(*a):
    for _ in range(8):
        code, o, e = cli(*a)
        note(*a, code, (o + e)[-200:].strip() if code else "")
        if not code:
            return True
        time.sleep(2)
    rec("stuck", what=a, status=o + e)


def members(r):
    global changed
    changed = True
    if len(origins()) <= int(OPT["origins"]):
        new = next(o for o in O if not o.run.value)
        new.start()
        ask("origins", "add", f"{new.name}={H}{new.port}")
        new.member.value = 1
    else:
        gone = next(
            (o for o in origins() if o.get("/v1/status").get("leader") and r.random() < 0.5), r.choice(origins())
        )
        if r.random() < 0.3:
            gone.kill()
        p, gone.p = gone.p, None
        ask("origins", "remove", gone.name)
        gone.member.value = 0
        if p:
            until(lambda: p.poll() is not None, 20)
            p.kill()
            p.wait()


def fault(r, f, ns, t):
    n, rest = ns[0], [x for x in N if x not in ns]
    others = [o for o in origins() if o is not n] or R
    old = D / f"{n.name}.old"
    if f in ("pause", "pauseall"):
        [x.signal(signal.SIGSTOP) for x in ns]
        time.sleep(t)
        [x.signal(signal.SIGCONT) for x in ns]
    elif f in ("cut", "cutall", "deaf", "mute", "pair", "upcut", "lossy", "reset", "noreply"):
        other = [r.choice(others)]
        flows = dict(
            deaf=[(rest, ns)],
            mute=[(ns, rest)],
            pair=r.sample([(ns, other), (other, ns)], r.randint(1, 2)),
            upcut=[(O + R, ns)],
            noreply=[(ns, None)],
        ).get(f, [(ns, rest), (rest, ns)])
        with blocked(
            *flows,
            verdict="numgen random mod 100 < 20 drop"
            if f == "lossy"
            else "ip length > 64 numgen random mod 100 < 15 reject with tcp reset"
            if f == "reset"
            else "drop"
            if f[:3] == "cut"
            else "ip length > 64 drop",
        ):
            time.sleep(t)
    elif f == "quick_kills":
        for _ in range(3):
            n.kill()
            n.start()
            time.sleep(r.uniform(0.7, 3))
    elif f in ("power", "powerall", "blackout", "eio"):
        [x.signal(signal.SIGSTOP) for x in ns if f != "eio"]
        [x.cut_power() for x in ns]
        time.sleep(t * (f == "eio"))
        for x in ns:
            p, x.p = x.p, None
            p and (p.kill(), p.wait())
        [x.remount() for x in ns]
        [x.start() for x in ns]
    elif f == "full":
        filler = n.dir.parent / "filler"
        sp.run(
            [
                "fallocate",
                "-l",
                str(max(1, shutil.disk_usage(n.dir.parent).free - r.choice([0, 20000, 300000]))),
                filler,
            ],
            stderr=sp.DEVNULL,
        )
        time.sleep(t + 2)
        filler.unlink()
    elif f == "members":
        members(r)
    elif f == "replace":
        new = next(o for o in T if not o.run.value)
        new.start()
        new.member.value = 1
        until(new.ready, 30)
        if ask("table-servers", "remove", n.name):
            n.member.value = 0
            n.kill()
            shutil.rmtree(n.dir)
    else:
        if f == "old" and (not old.exists() or r.random() < 0.4):
            n.signal(signal.SIGSTOP)
            time.sleep(0.1)
            shutil.rmtree(old, ignore_errors=True)
            sp.run(["cp", "-a", n.dir, old], stderr=sp.DEVNULL)
            n.signal(signal.SIGCONT)
            time.sleep(t + 1)
        if f == "term" and n.p:
            p, n.p = n.p, None
            p.terminate()
            rec("termed", node=n.name, exit=until(lambda: p.poll() is not None, 40) and p.returncode)
            p.kill()
            p.wait()
        [x.signal(signal.SIGSTOP) for x in ns]
        [x.kill() for x in ns]
        if f in ("wipe", "old"):
            shutil.rmtree(n.dir, ignore_errors=True)
        if f == "old":
            sp.run(["cp", "-a", old, n.dir], stderr=sp.DEVNULL)
        if n is S[1] and (f == "reslice" or r.random() < 0.15):
            for table in TABLES:
                n.slices[table][:] = r.choice([[0, 1], [0, 2], [1, 2], [1, 3], [2, 4], [33, 64], list(n.slices[table])])
        time.sleep(70 if f == "outlast" else t * r.choice([0, 0.3, 1]))
        [x.start() for x in ns]


calm = threading.Event()


def nemesis(kind, turn):
    r, group = (
        random.Random(f"{SEED}{kind}{turn}"),
        dict(origin=origins, server=servers, relay=lambda: R, host=lambda: S)[kind],
    )
    while not calm.wait(r.uniform(0.3, float(OPT["gap"]) * (1 if kind == "host" else 2))):
        f, n, t = r.choice(OPT[kind].split(",")), r.choice(group()), r.choice([0.3, 1, 3, float(OPT["longest"])])
        if kind == "origin" and r.random() < 0.5:
            n = next((o for o in group() if o.get("/v1/status", t=0.3).get("leader")), n)
        if f == "reslice":
            n = S[1]
        if kind in ("origin", "server") and f in ("wipe", "old", "members", "replace") and not all_ready(group):
            f = "pause"
        ns = origins() + servers() + R + S if f == "blackout" else group() if f.endswith("all") else [n]
        with lock:
            if any(x.busy for x in ns):
                continue
            for x in ns:
                x.busy = True
        t0, names = now(), [x.name for x in ns]
        note(f, *names, t)
        fault(r, f, ns, t)
        rec("fault", what=f, nodes=names, role=kind, t0=t0)
        if kind in ("origin", "server") and (f in ("wipe", "old") or r.random() < 0.6):
            all_ready(group)
        for x in ns:
            x.busy = False


def revive():
    for n in N:
        if n.p and n.p.poll() is not None and not n.busy:
            n.kill()
            n.start()


def level(final):
    def behind():
        revive()
        late = []
        for t in TABLES:
            goal[t] = goal.get(t) or origin().get("/v1/read", body={"keys": ["total"]}, table=t).get("position")
            newest = max(
                [v["version"] for v in origin().get("/v1/versions", table=t).get("versions", [])], default=None
            )
            for n in S:
                s = n.get("/v1/status", table=t)
                if (
                    goal[t] is None
                    or s.get("state") != "live"
                    or (s.get("position") or 0) < goal[t]
                    or final
                    and s.get("version") != newest
                ):
                    late.append(
                        [n.name, t, goal[t], newest, *(s.get(k) for k in ("state", "version", "position", "reason"))]
                    )
        return late

    goal = {}
    if not until(lambda: not behind(), 70) and (late := behind()):
        rec("stuck", what="hosts", status=late)
        note("STUCK", late)
    else:
        note("level")


def rewind():
    """All origins go back to copies of their disks from some seconds before, and the fleet is later told to adopt that history."""
    all_ready(origins)
    rec("copying")
    [o.signal(signal.SIGSTOP) for o in origins()]
    time.sleep(0.2)
    [sp.run(["cp", "-a", o.dir, D / f"{o.name}.then"]) for o in origins()]
    [o.signal(signal.SIGCONT) for o in origins()]
    note("copied")
    time.sleep(float(OPT["rewind"]))
    [o.kill() for o in origins()]
    time.sleep(1)
    era.value = 1
    t0 = now()
    rec("rewound")
    note("rewound")
    for o in origins():
        shutil.rmtree(o.dir)
        os.rename(D / f"{o.name}.then", o.dir)
        o.start()
    all_ready(origins)
    time.sleep(12)
    rec("adopting")
    ask("adopt", "--all-tables", "--give-up")
    level(False)
    rec("adopted")
    rec("fault", what="rewind", nodes=[], role="origin", t0=t0)


def worker(name, jobs):
    def main():
        global out
        out = open(D / f"record/{name}.jsonl", "w")
        random.seed()
        until(lambda: stage.value >= (1 if name == "build" else 2), 300)
        threads = [bg(*j) for j in jobs]
        until(lambda: stage.value >= 6, SECS + 900)
        end = now() + 2
        [t.join(max(0, end - now())) for t in threads]
        lock.acquire()
        out.close()
        os._exit(0)

    p = mp.Process(target=main, name=name)
    p.start()
    return p


workers = [
    worker(
        "write." + t,
        [
            (writer, t, *x)
            for x in [("named", "w0"), ("named", "w1"), ("source", "src"), ("named", "bad0"), ("source", "bad1")]
        ]
        + [(tailer, t)]
        + [(restrictor, t)] * (OPT["restrict"] != "0"),
    )
    for t in TABLES
]
workers += [
    worker("java", [(java_writer,)] * int(OPT["java"])),
    worker("build", [(pipeline, t) for t in TABLES]),
    worker("past", [(dumper,), (past,), (statuses,)]),
    worker("read", [(reader, n) for n in S + [None, None]] + [(redis, n) for n in S]),
    worker("watch", [(watcher, n, t) for n in S for t in TABLES]),
]
out = open(D / "record/main.jsonl", "w", 1)
signal.signal(signal.SIGTERM, lambda *a: sys.exit(2))
signal.signal(signal.SIGALRM, lambda *a: sys.exit(2))
signal.alarm(SECS + 420)
try:
    rec("begin", options=OPT, seconds=SECS, seed=SEED, t0=T0)
    nft(
        "table ip marks { chain o { type filter hook output priority 0;\n"
        + "".join(f"meta skgid {n.gid} ct direction original ct mark set {n.gid}\n" for n in N)
        + "}\n}\n"
    )
    [o.start() for o in origins()]
    assert all_ready(origins)
    [n.start() for n in servers() + R]
    assert until(
        lambda: origin().call("/v1/restrictions?kind=writer&writer=nobody", method="POST")[0] == 200, 120
    ), "release-5 is not enabled"
    for t in set(TABLES) - {"default"}:
        assert until(
            lambda: origin().call(
                f"/v1/tables/{t}?builds={str(t in BUILT).lower()}&placed={str(t in OPT['placed'].split(',')).lower()}&id={uuid.uuid5(uuid.NAMESPACE_URL, t)}",
                method="POST",
                t=5,
            )[0]
            == 200,
            60,
        )
    for t in BUILT:
        assert until(lambda: origin().call("/v1/cuts?lifetime_ms=30000", method="POST", t=5, table=t)[0] == 200, 60)
    stage.value = 1
    [n.start() for n in S]
    assert until(lambda: all(n.ready() for n in S), 150)
    stage.value = 2
    finish = now() + SECS
    note("up")

    def place():
        time.sleep(float(OPT["place_at"]))
        for t in TABLES:
            until(lambda: origin().get(f"/v1/tables/{t}/place", method="POST").get("placed"), 200) and note("placed", t)
            time.sleep(10)

    if float(OPT["place_at"]):
        bg(place)
    for turn in itertools.count():
        if turn == 1 and OPT["rewind"] != "0":
            rewind()
        calm.clear()
        end = min(finish, now() + (60 if turn or OPT["rewind"] == "0" else 15))
        threads = [
            bg(nemesis, k, turn)
            for k in ("origin", "server", "relay", "host")
            if OPT[k] and (k != "server" or servers())
        ]
        while now() < end:
            time.sleep(0.5)
            revive()
        calm.set()
        [t.join(200) for t in threads]
        if now() >= finish:
            break
        level(False)
    stage.value = 3
    until(lambda: idle.value == len(TABLES), 90)
    stage.value = 4
    time.sleep(2)
    level(True)
    rec("end")
    [dump(n, t) for n in S for t in TABLES]
    note("check:", *cli("check")[:2])
    stage.value = 5
    time.sleep(3)
    stage.value = 6
    for p in workers:
        p.join(8)
    note("end")
finally:
    stage.value = 6
    calm.set()
    [p.join(5) for p in workers]
    [n.p.kill() for n in N if n.p]
    out.flush()
