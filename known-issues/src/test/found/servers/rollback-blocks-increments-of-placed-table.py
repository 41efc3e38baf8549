"""A placed table is rolled back two nights while a writer increments a counter. No node fails, and the servers have the old live version in memory all along.
Publishing never blocks writes, so increments must not wait much longer than the puts beside them. With --control the origin holds the table."""

import itertools
import threading
import time

from placed import await_idle, servers
from rig import CONTROL, Cluster, background, file, inc, js, put, run, spawn

ROWS = 1_400_000


def scenario():
    c = Cluster("o", 1).wait()
    if not CONTROL:
        servers(c, 3)
        await_idle(c, 3)
    c.create("users", *["--placed"] * (not CONTROL))
    for night in (1, 2, 3):
        text = "".join(
            f'{{"key":"u{i}","tags":{{"a":"{night}-{i}","b":"{i * night}"}}}}\n'
            for i in range(ROWS if night == 1 else 1000)
        )
        c.cli("publish", file("build.jsonl", text), "--table", "users", "--at", 0, "--force", "--wait", quiet=True)
    c.write(inc("u1"), table="users")
    time.sleep(5)
    command = spawn("rollback", "rollback", "--to", 1, "--table", "users", "--wait", "--origin", c.urls)
    refusals, longest, over = [], {}, threading.Event()

    def write(name, changes):
        for seq in itertools.count(1):
            began = time.monotonic()
            while (r := c.o.call("/v1/changes", {"writer": name, "seq": seq, "changes": changes}, table="users", t=20))[
                0
            ] != 200:
                refusals.append(js(r[1]).get("error"))
            longest[name] = max(longest.get(name, 0), time.monotonic() - began)
            if over.wait(0.1):
                return

    writers = [
        background(write, "increments", [inc(f"u{i}") for i in range(50)]),
        background(write, "puts", [put("other", {"a": "1"})]),
    ]
    if command.wait(150):
        raise RuntimeError(command.said())
    time.sleep(20)
    over.set()
    for writer in writers:
        writer.join(60)
    got = f"a longest wait of {longest['increments']:.1f} s for increments and {longest['puts']:.1f} s for puts, and the refusals {refusals}"
    return (
        longest["increments"] < 2 + longest["puts"],
        f"expected increments to wait at most 2 s longer than puts, got {got}",
    )


run(scenario)
