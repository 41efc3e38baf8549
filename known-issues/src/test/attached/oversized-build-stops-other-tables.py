#!/usr/bin/env python3
"""An agent shares users (10 MB) and spend (tiny) on a tmpfs of 96 MiB. A build of users is too large for it, and is rolled
back. spend then grows by 8 MB. It must stay current: the two tables take under a quarter of the tmpfs.
--control: the build that is rolled back has the usual size."""
import time
from rig import CONTROL, must, noise, note, own_mounts, run, until


def test(r):
    r.origin()
    r.create("users")
    r.create("spend", "--no-builds")
    r.publish("users", ((f"u{i}", {"v": noise((1, i), 1000)}) for i in range(10_000)))
    a = r.agent("a1", r.tmpfs("96m"), "--table", "users,spend", "--memory-cap", "spend=32MiB")
    must("the agent", a.ready)
    reader = r.reader("python", a.share, "spend")
    note(a.files())
    r.publish(
        "users",
        ((f"u{i}", {"v": noise((2, i), 1000)}) for i in range(10_000 if CONTROL else 100_000)),
        "--force",
        "--hold",
    )
    must(
        "the agent's try",
        lambda: (s := a.status("users")).get("version") == 2 or "could not load" in (s.get("reason") or ""),
    )
    note(a.brief("users"))
    r.cli("rollback", "--table", "users")
    must("the rollback", lambda: a.status("users").get("version") == 3, 90)
    time.sleep(12)
    for n in range(80):
        last = r.write(
            "spend", *({"op": "put", "key": f"c{n}-{i}", "tags": {"v": noise((n, i), 1000)}} for i in range(100))
        )
    current = lambda: reader.get("c0-0").get("position") == last
    if ok := until(current, 45):
        how = "that"
    else:
        note(a.brief("spend"))
        a.stop()
        a.start()
        note("restarted the agent")
        how = "it only after a restart" if until(current, 30) else "it neither then nor 30 s after a restart"
    return (
        ok,
        f"expected spend at position {last} within 45 s, got {how}: {a.brief('spend')}, files {a.files()}, users has {a.status('users').get('row_bytes')} bytes of rows",
    )


own_mounts()
run(test)
