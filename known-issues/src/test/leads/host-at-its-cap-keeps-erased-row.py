#!/usr/bin/env python3
"""A table outgrows a host's memory cap. A key is then erased. With a retention of 8 s the origin soon drops every trace. Both nodes are then restarted with clocks 26 hours on,
and the running host still has the row on its disk. Needs libfaketime. --control: the cap is large enough."""
from rig import CONTROL, Cluster, FILL, clock, files_with, inc, must, note, put, run, until


def scenario():
    c = Cluster("o", 1, "--log-retention", "8s").wait()
    c.publish({**FILL, "user-4711": {"email": "SECRETVALUE"}})
    host = c.node("host", "subscriber", "--memory-cap", "400MB" if CONTROL else "40MB").wait()
    for i in range(60):
        c.write(*(put(f"big{i}-{j}", {"a": "x" * 10_000}) for j in range(100)))
    if not CONTROL:
        must("the host to be stuck", lambda: "cap" in (host.status().get("reason") or ""))
    erased = c.write({"op": "erase", "key": "user-4711"})
    must(
        "the origin to drop it",
        lambda: c.write(inc("other"))
        and c.o.get("/v1/fleet")["log_after"] >= erased
        and not files_with(c.o.dir, "SECRETVALUE"),
        150,
        3,
    )
    note("the host answers:", host.read("user-4711"))
    for node in (host, c.o):
        node.stop()
        node.env = clock("+26h")
    c.o.start().wait()
    host.start()
    gone = until(lambda: c.write(inc("other")) and not files_with(host.dir, "SECRETVALUE"), 80, 4)
    note(host.brief())
    c.cli("check", ok=False)
    return (
        gone,
        f"expected the erased row on no running node's disk, got it in {files_with(host.dir, 'SECRETVALUE') or 'no file'}, and a read of {host.read('user-4711')}",
    )


run(scenario)
