#!/usr/bin/env python3
"""An agent lists users, and a table that has been dropped. It is restarted while another program's file fills the tmpfs.
users has room in its own file, so the agent must start and keep it current.
--control: the dropped table is no longer in its list."""
import shutil
from rig import CONTROL, must, note, own_mounts, run, until


def test(r):
    r.origin()
    r.create("users", "--no-builds")
    r.create("old", "--no-builds")
    r.put("users", "u1", a="1")
    a = r.agent("a1", r.tmpfs("32m"), "--table", "users,old")
    must("the agent", a.ready)
    reader = r.reader("python", a.share, "users")
    r.drop("old")
    must("the drop", lambda: a.status("old").get("dropped"))
    a.stop()
    (a.share.parent / "ballast").write_bytes(bytes(shutil.disk_usage(a.share).free))
    last, exits = r.put("users", "u1", a="2"), []
    current = lambda: reader.get("u1").get("position") == last
    for _ in range(3):
        a.start("--table", "users" if CONTROL else "old,users")
        until(lambda: a.p.poll() is not None or a.ready(), 60)
        if a.p.poll() is None:
            break
        exits.append(a.p.returncode)
        note(a.log().splitlines()[-1])
    ok = a.p.poll() is None and until(current, 20)
    return (
        ok,
        f"expected a running agent and users at position {last}, got the exit codes {exits} and {reader.get('u1')}",
    )


own_mounts()
run(test)
