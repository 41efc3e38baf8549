#!/usr/bin/env python3
"""Keys are erased in a table of 80,000 rows. They leave the origin's and the agent's directories, but stay as plain text in the agent's shared file,
which every attached process can read, also after the agent restarts. The retention is 8 s, which shortens every step of an erasure.
--control has no other rows in the table."""
from rig import CONTROL, erase, files_with, inc, note, put, run, until


def test(c):
    c.start("--log-retention", "8s")
    c.cli("table", "create", "users", "--no-builds")
    share = c.shm()
    agent = c.node("agent", "subscriber", "--table", "users", "--share", share, "--memory-cap", "400MB")
    keys = [f"jane.doe.{i}@example.invalid" for i in range(20)]
    for part in range(0 if CONTROL else 8):
        c.write(*[put(f"u-{part}-{i}", v="x" * 200) for i in range(10_000)], table="users")
    agent.live("users", c.write(*[put(k, v="x" * 200) for k in keys], table="users"))
    agent.live("users", c.write(*map(erase, keys), table="users"))

    def gone(*folders):
        c.write(inc("other"), table="users")
        return not any(files_with(f, *keys) for f in folders)

    if not until(lambda: gone(c.o.dir, agent.dir), 120, 3):
        raise RuntimeError("a directory kept a key")
    note("the keys have left both directories")
    if not until(lambda: gone(share), 45, 3):
        agent.stop()
        agent.start()
        agent.live("users")
        until(lambda: gone(share), 45, 3)
    left = {f: len(found) for f, found in files_with(share, *keys).items()}
    return not left, f"expected none of the 20 erased keys in the shared files, got {left or 'none'}"


run(test, 1)
