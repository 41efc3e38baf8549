"""Three origins with TLS have links of 200 kbit/s for each host, which is what 5,000 hosts had of a gigabit. The hosts hold several tables, and
every relay dies for 30 s. An origin must feed only as many as it can without delaying writes, and the rest must stay current through those.
The control keeps the relays. It needs root, ip and tc. It has 90 hosts of three tables, which HOSTS, TABLES, MBIT and RATE change.
CONFINE=1 gives each origin one core of its own, and JFR=1 profiles the first."""

import subprocess
import time

from strain import (
    CONTROL,
    CORES,
    Cluster,
    Crowd,
    DIR,
    Load,
    confine,
    cpu,
    jdk,
    must,
    note,
    now,
    own_network,
    run,
    setting,
)

own_network()
HOSTS, TABLES, RATE = setting("HOSTS", 90), setting("TABLES", 3), setting("RATE", 400)
MBIT = setting("MBIT", HOSTS // 5)


def scenario():
    c = Cluster([CORES] * 3, tls=True, apart=True).wait()
    relays = [c.node(f"r{i}", "relay", "--zone", f"z{i}", jvm="-Xmx512m") for i in range(3)]
    tables = [f"t{i}" for i in range(TABLES)]
    for t in tables:
        c.create(t)
    load = Load(c, tables, RATE, keys=200, pad=800)
    for r in relays:
        r.wait()
    crowd = Crowd(c, tables, HOSTS)
    must("the hosts to be current", lambda: crowd.current() == HOSTS, 150)
    time.sleep(12)
    if setting("CONFINE", 0):
        for i, o in enumerate(c.origins):
            confine(o.p, CORES[i : i + 1])
        for p in [crowd.p, load.p] + [r.p for r in relays]:
            confine(p, CORES[3:])
    for o in c.origins:
        o.machine.limit(MBIT, queue_ms=100)
    time.sleep(5)
    if setting("JFR", 0):
        subprocess.run(
            [
                f"{jdk()}/bin/jcmd",
                str(c.o.p.pid),
                "JFR.start",
                "settings=profile",
                f"filename={DIR}/o1.jfr",
                "duration=30s",
            ]
        )
    sickness = lambda: sum(o.p.said().count(f"{o.name} is sick") for o in c.origins)
    term, sick, began, current = c.term(), sickness(), now(), []
    for r in relays * (not CONTROL):
        r.kill()
    while now() < began + 30:
        at, before = now(), [(o.machine.sent()[0], cpu(o.p.pid)) for o in c.origins]
        time.sleep(3)
        current.append(crowd.current())
        use = [
            f"{(o.machine.sent()[0] - b) * 8e-6 / (now() - at):.0f} Mbit/s {(cpu(o.p.pid) - s) / (now() - at):.1f} cores"
            for o, (b, s) in zip(c.origins, before)
        ]
        note(f"{current[-1]} hosts current; a write waited {load.worst(at):.1f} s; origins:", ", ".join(use))
    totals = load.stop()
    for o in c.origins:
        o.machine.limit(10000, queue_ms=100)
    worst, elections, wrong = load.worst(began), c.term() - term, load.wrong_sums(c.o, totals)
    sick = sickness() - sick
    return worst < 2 and elections < 2 and sick < 2 and min(current[-3:]) >= HOSTS * 0.9 and not wrong, (
        f"expected no write to wait 2 s, at most one election or sickness, and nine tenths of the hosts current after 20 s, got a wait of {worst:.1f} s, {elections} elections, "
        f"an origin calling itself sick {sick} times, {min(current[-3:])} of {HOSTS} hosts current, and {wrong or 'no'} wrong sums"
    )


run(scenario)
