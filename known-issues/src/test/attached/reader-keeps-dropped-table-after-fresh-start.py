#!/usr/bin/env python3
"""An agent is started afresh as the manual says: stop it, delete the shared folder, start it. One of its tables is dropped
while it is down. Once it is ready again, a running reader must not read that table.
--control: the folder is not deleted."""
import shutil
from rig import CONTROL, must, run, until


def test(r):
    r.origin()
    r.create("users", "--no-builds")
    r.create("spend", "--no-builds")
    r.put("users", "user-17", segment="auto")
    a = r.agent("a1", r.share(), "--table", "users,spend")
    must("the agent", a.ready)
    readers = [r.reader(language, a.share, "users") for language in ("python", "java")]
    for each in readers:
        must("the row", lambda: each.get("user-17").get("row"))
    a.stop()
    r.drop("users")
    if not CONTROL:
        shutil.rmtree(a.share)
    a.start()
    must("the agent", lambda: a.ready() and a.status("users").get("dropped"))
    ok = until(lambda: all(["error" in each.get("user-17") for each in readers]), 40)
    return (
        ok,
        f"expected the dropped table to read as not ready within 40 s, got { {each.language: each.get('user-17') for each in readers} }",
    )


run(test)
