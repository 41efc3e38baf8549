#!/usr/bin/env python3
"""A relay drops, swaps, repeats or replays one group's changes, or sends sound excerpts of the wrong groups.
No dump of a sliced host may be wrong, and each host must reach the head from the origins.

    faulty_relay.py [FAULT ...] [--trusting]

The relay runs with three classes altered: see FaultyCut.java. Each fault meets hosts that follow live, that get one
large write, and that restart behind a backlog. --trusting also takes the check of groups out of the hosts, so that
`narrow` must give wrong rows: that shows that the script would see them.
"""
import itertools, json, random, subprocess, sys, time
from pathlib import Path

from rig import DIR, ENV, HERE, PROCS, TM, Cluster, Node, background, file, inc, java, must, note, put, run, until

FAULTS = [
    word for word in sys.argv[1:] if word[0] != "-"
] or "drop-one drop-group swap repeat replay narrow foreign".split()
CORE, KEYS = Path("core/src/main/java/io/tidemark/core"), [f"k{i}" for i in range(400)]
RELAY = {
    "ChangeList": (
        "void cut(Groups wanted, Encoder out) {",
        "if (true) { FaultyCut.changes(this, latest, wanted, out); return; }",
    ),
    "GroupedLayout": ("Encoder cut(Selection wanted) {", "wanted = FaultyCut.selection(wanted);"),
}
TRUSTING = {"Selection": ("public boolean covers(Selection other) {", "if (true) return true;")}


def altered(name, patches, *sources):
    """The command of a build in which these methods begin with one more statement."""
    for klass, (method, statement) in patches.items():
        text = (CORE / f"{klass}.java").read_text()
        assert text.count(method) == 1, f"{klass} has changed"
        sources += (file(f"{name}/{klass}.java", text.replace(method, method + statement)),)
    jars, (jvm, *flags) = f"{Path('out/cli/lib').resolve()}/*", java()
    subprocess.run([jvm + "c", "-proc:none", "-cp", jars, "-d", DIR / name, *sources], check=True)
    return [
        jvm,
        *flags,
        f"-Dfault={DIR}/fault",
        f"-Dtidemark.home={Path.cwd()}",
        "-cp",
        f"{DIR / name}:{jars}",
        "io.tidemark.cli.Main",
    ]


def start(node, command):
    place = [
        "--dir",
        node.dir,
        "--name",
        node.name,
        "--listen",
        f"127.0.0.1:{node.port}",
        "--http",
        f"127.0.0.1:{node.port + 2}",
    ]
    with open(DIR / f"{node.name}.log", "ab") as log:
        words = [*command, node.role, *place, "--origin", node.c.urls, *node.flags]
        node.p = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=ENV)
    PROCS.append(node.p)


def scenario():
    c, dice = Cluster(), random.Random(1)
    faulty = altered("faulty", RELAY, HERE / "FaultyCut.java")
    sound = altered("trusting", TRUSTING) if "--trusting" in sys.argv else [TM]
    rows = {key: {"n": "0"} for key in KEYS}
    states, wrong, dumps, untried = {0: dict(rows)}, [], [0], []
    c.wait().publish(rows)
    relay = Node(c, "relay", "relay")
    hosts = [Node(c, f"h{i}", "subscriber", "--table", f"default:{part}") for i, part in enumerate(["0/2", "3/4"])]
    held = {}

    def choose(fault):
        file("next", fault).rename(DIR / "fault")

    def write(count):
        """Each change tells by its value where it belongs, so every fault changes a row."""
        changes = []
        for key in dice.choices(KEYS, k=count):
            rows[key] = (
                {"n": str(dice.randrange(1 << 40))} if dice.random() < 0.5 else {"n": str(int(rows[key]["n"]) + 1)}
            )
            changes.append(inc(key) if int(rows[key]["n"]) == int(last.get(key, 0)) + 1 else put(key, rows[key]))
            last[key] = rows[key]["n"]
        states[max(states) + count] = dict(rows)
        assert c.write(*changes) == max(states)

    def read(host):
        while True:
            code, text = host.call("/v1/dump", t=3)
            if code == 200:
                head, *body = map(json.loads, text.splitlines())
                got, state = {row["key"]: row["tags"] for row in body}, states.get(head["position"], {})
                dumps[0] += 1
                if got != {key: state.get(key) for key in held.setdefault(host, set(got))}:
                    wrong.append((host.name, head["position"], (DIR / "fault").read_text()))
            time.sleep(0.02)

    def level():
        return all(host.status().get("position") == max(states) for host in hosts)

    def spoilt():
        return (DIR / "relay.log").read_text().count("SPOILT")

    last = {}
    choose("none")
    start(relay, faulty)
    for host in hosts:
        start(host, sound)
        background(read, host)
    must("the hosts", lambda: len(held) == len(hosts))
    for fault, way in itertools.product(FAULTS, ["live", "large", "backlog"]):
        choose("none")
        for host in hosts:  # A restart makes it forget that it shuns the relay.
            if way == "backlog" or host.status().get("upstream") != "relay":
                host.stop()
        if way == "backlog":
            for _ in range(40):
                write(5000)
            choose(fault)
        before = spoilt()
        for host in hosts:
            if host.p.poll() is not None:
                start(host, sound)
        if way != "backlog":
            must("hosts under the relay", lambda: level() and all(h.status().get("upstream") == "relay" for h in hosts))
            write(1000)
            must("a sound write", level)
            choose(fault)
        for _ in range(1 if way == "large" else 10):
            write(40000 if way == "large" else 1000)
            time.sleep(0.05)
        t0 = time.monotonic()
        must(f"the head, after {fault} {way}", lambda: level() or wrong)
        took, seen = time.monotonic() - t0, dumps[0]
        until(lambda: dumps[0] > seen + 10, 10)
        note(
            fault,
            way,
            f"spoilt {spoilt() - before}, level in {took:.1f} s",
            [h.status().get("upstream") for h in hosts],
            wrong[:2],
        )
        untried += [f"{fault} {way}"] * (spoilt() == before)
        if wrong:
            break
    if untried and not wrong:
        raise RuntimeError(f"the relay spoilt nothing in {untried}")
    return not wrong, f"expected no wrong dump, got {len(wrong)} of {dumps[0]}, with {spoilt()} excerpts spoilt"


run(scenario)
