#!/usr/bin/env python3
"""Two agents of one zone have room for one version each, so one may be drained at a time. During a rollback, the one that waits for its permit is
restarted. guarantees.md promises a notice before any read is refused, and no more hosts drained at once than --max-unready allows; the details of
draining.md say that an agent which takes over its readers' table needs a permit. --control leaves the restart out."""

import time

from drainlib import build_of, one_table, rewrite
from rig import CONTROL, Cluster, Node, Reader, must, note, run, shm

NOTICE = 20


def scenario():
    c, share = Cluster().wait(), shm()
    rewrite(c, "one")
    cap = int(1.25 * one_table(c, "--share", share / "probe"))
    agents = [Node(c, f"a{i}", "subscriber", "--memory-cap", cap, "--share", share / f"a{i}") for i in range(2)]
    for a in agents:
        a.start("--drain-notice", "1s").wait()
    rewrite(c, "two", "--one-wave")
    must(
        "the rewrite",
        lambda: all(a.ready() and build_of(a) == "two" for a in agents) and c.versions()[-1][1] == "live",
        120,
    )
    for a in agents:
        a.stop()
        a.flags += ["--drain-notice", f"{NOTICE}s"]
        a.start().wait()
    readers = {a: Reader(share / a.name) for a in agents}
    c.cli("rollback", "--one-wave")
    first = must("the first notice", lambda: next((a for a in agents if not a.ready()), None), 60, 0.02)
    second = next(a for a in agents if a is not first)
    last_ready, end = time.monotonic(), time.monotonic() + 120
    if not second.ready():
        raise RuntimeError("both were unready before the restart")
    if not CONTROL:
        second.stop()
        second.start()
    while time.monotonic() < end:
        start = time.monotonic()
        last_ready = start if second.ready() else last_ready
        first_is_back = first.ready() and build_of(first) == "one"
        answer = readers[second].get("build")
        if "error" in answer:
            notice = time.monotonic() - last_ready
            first_is_back = first_is_back or (first.ready() and build_of(first) == "one")
            note(answer, second.brief(), "| the other:", first.brief())
            return (
                first_is_back and notice >= NOTICE - 0.1,
                f"expected its readers to be refused only after {NOTICE} s of notice and once the other agent was back,"
                f" got a refusal after {notice:.1f} s, while the other {'was back' if first_is_back else 'still held the only permit'}",
            )
        if answer["row"] == {"id": "one"}:
            return True, "expected no refusal without a permit and a notice, got none at all"
        time.sleep(0.02)
    raise RuntimeError("the agent never took the rollback")


run(scenario)
