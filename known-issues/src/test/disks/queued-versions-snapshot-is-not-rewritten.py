#!/usr/bin/env python3
"""An origin does not rewrite the damaged snapshot of a queued version, though it has the table in memory (O26, RO14).

Version 2 is held at its canary, and version 3 is published and waits behind it. One bit of version 3's snapshot flips on a lone origin.
The scrub finds it, and nothing is done. After a restart, version 3 is lost, and its rollout never ends.
With --control version 3 is the held one, so that it is rolling: the same damage is then made good within seconds.
"""
import random, time
from rig import CONTROL, must, run, until


def test(c):
    o, host, r = c.o, c.subs[0], random.Random(1)
    build = lambda: {f"user-{i}": {"v": r.randbytes(20).hex()} for i in range(3000)}
    files = lambda: set((o.dir / "chunks").glob("*.chunks"))
    c.publish(build(), "--wait")
    must("the subscriber", host.ready)
    c.publish(build(), "--wait", *([] if CONTROL else ["--hold"]))
    before = files()
    c.publish(build(), *(["--hold"] if CONTROL else []))
    time.sleep(5)
    with open(max(files() - before, key=lambda f: f.stat().st_size), "r+b") as f:
        byte = f.read(1001)[1000]
        f.seek(1000)
        f.write(bytes([byte ^ 1]))

    def found():
        c.write({"op": "delete", "key": "nobody"})
        return "damaged on disk" in o.log()

    must("the scrub", found, 120, 1)
    until(lambda: found() and "version 3: fresh snapshot" in o.log(), 60, 1)
    print(c.ok("versions"))
    print("check:", c.cli("check"))
    o.stop()
    o.start()
    must("the origin", o.ready)
    c.ok("rollout", "resume")
    if until(lambda: c.versions()[-1]["state"] == "live" and host.status().get("version") == 3, 45, 1):
        return True, "expected version 3 to go live, got that"
    print(c.cli("check")[1])
    return (
        False,
        f"expected version 3 to go live, got {c.versions()[-1]['state']} after 45 s, with the subscriber on version {host.status().get('version')}",
    )


run(test, subs=1)
