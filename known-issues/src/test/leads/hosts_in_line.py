#!/usr/bin/env python3
"""So many hosts of so many tables lose their relay that the origin leaves some in line. Then hosts are frozen and killed,
a large write, a build and a rollback come, and the origin restarts. Each read must fit its position and state its age,
and each host must be current after each step. With FORMER, a checkout of the last release, half of the hosts run that,
and so does the origin until the relay is lost."""
import os, signal, time

import rig
from rig import DIR, Cluster, background, inc, js, must, noise, note, put, run, until

HOSTS, TABLES, now = int(os.environ.get("HOSTS", 22)), int(os.environ.get("TABLES", 64)), time.monotonic
NAMES = ["default", *(f"t{i}" for i in range(1, TABLES))]
SIZES = {"default": 60, "t1": 200, "t2": 1}  # Changes in a write. The other tables get none.
KEYS, WRONG, AGES, BLOCKS = [f"u{i}" for i in range(60)], [], [], []
FORMER = os.environ.get("FORMER")
ACKS = {name: [0.0] for name in SIZES}
SMALL = "-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=1 -Xms32m -Xmx192m"


def start(node, former):
    own, rig.TM = rig.TM, f"{FORMER}/bin/tidemark" if FORMER and former else rig.TM
    node.start()
    rig.TM = own
    return node


def write(c, name):
    while True:
        changes = [inc(key) for key in KEYS[: SIZES[name]]]
        size = 10_000 if name == "t1" and BLOCKS and BLOCKS.pop() else 50
        changes += [put(f"x{i}", {"a": noise(now(), size)}) for i in range(SIZES[name] - len(changes))]
        c.write(*changes, table=name)
        ACKS[name].append(now())
        time.sleep(0.1 if name != "t2" else 1)


def look(host):
    while True:
        for name, size in SIZES.items():
            t0, (code, text) = now(), host.call("/v1/read", {"keys": ["u0"]}, table=name, t=2)
            if code == 200:
                answer = js(text)
                writes, stated = answer["position"] / size, answer["staleness_ms"]
                age = max(0, t0 - ACKS[name][int(writes) + 1]) if len(ACKS[name]) > writes + 1 else 0
                AGES.append((t0, age, host.name))
                if (
                    int((answer["rows"][0] or {}).get("n", 0)) != writes
                    or stated is not None
                    and stated < 1000 * age - 20
                ):
                    WRONG.append((host.name, name, answer, age))
        time.sleep(0.5)


def scenario():
    signal.alarm(900)
    c = Cluster("o", 1, start=False)
    start(c.o, True).wait()
    for name in NAMES[1:]:
        must(name, lambda: c.o.call(f"/v1/tables/{name}?builds=false", {}, t=30)[0] in (200, 409))
    c.publish({key: {"build": "1"} for key in KEYS}, at=0)
    relay, hosts = c.node("relay", "relay").wait(), []
    for i in range(HOSTS):
        host = rig.Node(c, f"h{i}", "subscriber", "--table", ",".join(NAMES))
        host.env = {"TIDEMARK_JAVA_OPTS": SMALL}
        hosts.append(start(host, i % 4 < 2))
        host.wait() if i % 4 == 3 else None
    for host in hosts:
        background(look, host.wait())
    for name in SIZES:
        background(write, c, name)

    def step(what, seconds=20, among=hosts, version=None):
        t0 = now()
        time.sleep(seconds)
        heads, t1 = {name: c.head(name) for name in SIZES}, now()

        def late():
            tables = {host.name: host.get("/v1/status", t=3).get("tables", {}) for host in among}
            return [
                (host, name, each.get(name, {}).get("reason"))
                for host, each in tables.items()
                for name in NAMES
                if (each.get(name, {}).get("position") or 0) < heads.get(name, 0)
                or each.get(name, {}).get("state") != "live"
                or version
                and each["default"]["version"] != version
            ]

        if not until(lambda: not late(), 60, 1):
            WRONG.append((what, late()[:3]))
        ages = sorted(age for at, age, name in AGES if t0 < at < t1 and name in [host.name for host in among]) or [-1]
        waiting = [each.get("waiting_children") for each in c.o.get("/v1/status").get("tables", {}).values()]
        note(
            what,
            f"ages {ages[len(ages) // 2]:.1f} to {ages[-1]:.1f} s, level in {now() - t1:.0f} s,",
            sum(waiting),
            "wait",
            WRONG[-1:],
        )
        return sum(waiting)

    step("with a relay", 10)
    relay.kill()
    if FORMER:
        step("no relay, and the former origin", 10)
        c.o.stop()
        c.o.start().wait()
    if not step("no relay"):
        raise RuntimeError("nobody waits in line")
    [host.pause() for host in hosts[::2]]
    step("half are frozen", among=hosts[1::2])
    [host.thaw() for host in hosts[::2]]
    BLOCKS.append(True)
    step("a large write")
    for host in hosts[1:12:2]:
        host.kill()
        start(host, hosts.index(host) % 4 < 2)
    step("six restart")
    c.cli("cut", "--stamp", DIR / "job", quiet=True)
    c.cli("publish", rig.file("job/rows.jsonl", rig.table({"new": {}})).parent, "--changed-only", quiet=True)
    step("a build", 10, version=2)
    c.cli("rollback", quiet=True)
    step("a rollback", 10, version=3)
    c.o.kill()
    c.o.start().wait()
    step("the origin restarts")
    relay.start()
    step("the relay returns")
    note("the origin still feeds", c.o.get("/v1/status").get("children"))
    return not WRONG, f"expected right reads with honest ages, and current hosts, got {len(WRONG)} wrong: {WRONG[:3]}"


run(scenario)
