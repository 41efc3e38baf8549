"""A campaign's row has 3,000 counters, and has taken a million increments. An operator asks for its last five changes, gives up after four seconds, and tries
three more times. A read of the past may be slow or be refused, but the origin must go on answering probes and writes, and the work must end with its caller.
The control asks about a row that nobody writes. The origins have four cores."""

import time

from strain import CONTROL, CORES, Cluster, Load, TM, cpu, note, now, run, setting, spawn, until

TAGS, CHANGES, TRIES = setting("TAGS", 3000), setting("CHANGES", 1_000_000), setting("TRIES", 4)


def scenario():
    c = Cluster([CORES[:4]] * 3).wait()
    c.create("spend")
    c.create("other")
    c.write([{"op": "put", "key": "quiet", "tags": {"n": "1"}}], "spend")
    for seq in range(CHANGES // 10_000):
        c.write(
            [{"op": "increment", "key": "campaign", "name": f"spent:{i % TAGS}", "by": 1} for i in range(10_000)],
            "spend",
            "biller",
            seq + 1,
        )
    load = Load(c, ["other"], 200)
    time.sleep(5)
    leader, began = c.leader(), now()
    for _ in range(TRIES):
        p = spawn(
            "history",
            [
                TM,
                "history",
                "quiet" if CONTROL else "campaign",
                "--table",
                "spend",
                "--limit",
                5,
                "--origin",
                leader.url,
            ],
        )
        until(lambda: p.poll() is not None, 4)
        note("history:", "interrupted" if p.poll() is None else f"exit {p.returncode}")
        p.kill()
    gone, unanswered = now(), 0
    while now() < gone + setting("WATCH", 40):
        at, before = now(), cpu(leader.p.pid)
        probe = leader.call("/healthz", t=3)[0]
        write = leader.call(
            "/v1/changes", {"writer": f"w{at}", "seq": 1, "changes": [{"op": "delete", "key": "x"}]}, t=3, table="other"
        )[0]
        time.sleep(2)
        busy = (cpu(leader.p.pid) - before) / (now() - at)
        unanswered += (now() - at) * (not probe or not write)
        note(
            f"{leader.name} uses {busy:.1f} cores; /healthz gives {probe}, and a write by HTTP {write}; the Java writer waited {load.worst(at):.1f} s"
        )
    c.cli("check", ok=False)
    return not unanswered and busy < 1.5 and load.worst(began) < 3, (
        f"expected the origin to answer throughout and to fall idle, got no answer to probes and HTTP writes for {unanswered:.0f} of {now() - gone:.0f} s after "
        f"the last caller had gone, {busy:.1f} cores still in use, and a wait of {load.worst(began):.1f} s for the Java writer"
    )


run(scenario)
