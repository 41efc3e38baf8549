"""Origins of this release are restored from a backup of 0.4.1. A subscriber stays on 0.4.1, so `release-5` is not enabled, and
"you can downgrade node by node until a feature is enabled" (upgrading.md). The downgraded origins must keep one log, and
the subscriber must stay current, unless `status` has said that no origin can go back, and the first that tries exits and asks for an upgrade.
The control upgrades the origins on their folders, with no restore. --early downgrades before a Raft snapshot."""

import sys
import time

from rig import CONTROL, Cluster, DIR, FILL, TM, inc, must, noise, old, put, run, until


def scenario():
    former = old()
    c = Cluster("o", 3, tm=former).wait()
    host = c.node("host", "subscriber")
    c.publish(FILL)
    c.write(inc("c"))
    must("the host", lambda: host.read("c").get("rows") == [{"n": "1"}])
    c.cli("backup", "--to", DIR / "backup")
    c.tm = TM
    if CONTROL:
        for o in c.origins:
            o.roll().wait()
    else:
        for o in c.origins:
            o.wipe().tm = TM
        for o in c.origins:
            o.start("--await-restore")
        must("the origins", lambda: [o["problem"] for o in c.o.get("/v1/origins").get("origins", [])] == [None] * 3)
        c.cli("restore", "--from", DIR / "backup")
        c.cli("adopt", "--give-up")
    c.write(inc("c"))
    must("the host", lambda: host.read("c").get("rows") == [{"n": "2"}])
    if "--early" not in sys.argv:
        for i in range(80):  # The origins take a Raft snapshot for each 64 MiB.
            c.write(*[put(f"big{j}", {"v": noise((i, j), 100_000)}) for j in range(10)])
        time.sleep(3)
    if "release-5" in c.features():
        raise RuntimeError("release-5 is enabled beside a subscriber of 0.4.1")

    warned = "none can be downgraded to 0.4.1" in c.cli("status", ok=False).said
    if warned and CONTROL:
        return False, "expected an upgrade with no restore to leave the way back open, got a warning"
    count = 2
    for o in reversed(c.origins):
        o.roll(former)
        must(o.name, lambda: o.ready() or o.p.poll() is not None)
        time.sleep(2)
        if o.p.poll() is not None:
            said = [line.strip() for line in o.p.said().splitlines() if "Exception" in line]
            if warned and "upgrade this node" in o.p.said():
                o.roll(TM).wait()
                c.write(inc("c"))
                count += 1
                break
            return (
                False,
                f"expected {o.name} to run on 0.4.1 while no new feature is enabled, got exit {o.p.poll()}: {said[-1:]}",
            )
        for _ in range(3):
            c.write(inc("c"))
            count += 1
            time.sleep(1)
        c.cli("check", ok=False)
    current = until(lambda: host.read("c").get("rows") == [{"n": str(count)}], 20)
    head = c.head()
    chains = {o.get(f"/v1/chain?at={head}").get("chain") for o in c.origins}
    return bool(current) and len(chains) == 1, (
        f"expected one log on all origins and the host at {count}, got {len(chains)} hash chains at position {head}, "
        f"and the host {host.brief().get('state')} at {host.row('c')}"
    )


run(scenario)
