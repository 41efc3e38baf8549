#!/usr/bin/env python3
"""An agent holds slice 0/2 (35 MB) on a tmpfs of 96 MiB, which has room for its refreshes. After one refresh it is restarted
with slice 1/2. One process is attached and opens no view. A busy reader must have a table again soon.
--java: the other process is a busy Java reader of another table.
--control: there is no other process."""
import sys
from rig import CONTROL, must, noise, note, own_mounts, run, until


def test(r):
    rows = lambda build: ((f"u{i}", {"v": noise((build, i), 1000)}) for i in range(60_000))
    r.origin()
    r.create("spend", "--no-builds")
    r.publish("default", rows(1))
    a = r.agent("a1", r.tmpfs("96m"), "--table", "default:0/2,spend")
    must("the agent", a.ready)
    r.publish("default", rows(2), "--one-wave")
    must("version 2", lambda: a.status().get("version") == 2)
    note(a.files())
    reader = r.reader("python", a.share)
    key = next(f"u{i}" for i in range(100) if reader.get(f"u{i}").get("error") == "NotHeldError")
    java = "--java" in sys.argv
    other = None if CONTROL else r.reader("java", a.share, "spend") if java else r.reader("python", a.share)
    a.stop()
    a.start("--table", "default:1/2,spend")
    ok = until(lambda: (java and other and other.get("x"), reader.get(key).get("row"))[1], 90)
    got = f"{reader.get(key)}, and the agent says {a.brief()}, with the files {a.files()}"
    if not ok and other:
        other.close()
        note("after the other process has ended:", until(lambda: reader.get(key).get("row"), 40))
    return ok, f"expected a row of the new slice within 90 s, got {got}"


own_mounts()
run(test)
