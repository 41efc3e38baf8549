#!/usr/bin/env python3
"""Writes make a table outgrow the agent's tmpfs of 64 MiB. A build of 20 MB then replaces the table.
The agent must recover by itself, as it does at its memory cap.
--control: the limit is a --memory-cap of that size, and the tmpfs has room."""
from rig import CONTROL, must, noise, note, own_mounts, run, until


def test(r):
    r.origin()
    r.publish("default", ((f"u{i}", {"v": noise((1, i), 1000)}) for i in range(20_000)))
    a = r.agent("a1", r.tmpfs("1g"), "--memory-cap", "64MiB") if CONTROL else r.agent("a1", r.tmpfs("64m"))
    must("the agent", a.ready)
    reader = r.reader("python", a.share)
    for n in range(60):
        r.write(
            "default", *({"op": "put", "key": f"x{n}-{i}", "tags": {"v": noise((n, i), 1000)}} for i in range(1000))
        )
    must("the agent to be full", lambda: a.status().get("state") == "behind")
    note(a.brief(), a.files())
    r.publish("default", ((f"u{i}", {"v": noise((2, i), 1000)}) for i in range(20_000)), "--force", "--one-wave")
    last = r.put("default", "last", a="1")
    current = lambda: reader.get("last").get("position") == last
    if ok := until(current, 90):
        how = "that"
    else:
        note(a.brief())
        a.stop()
        a.start()
        note("restarted the agent")
        how = "it only after a restart" if until(current, 45) else "it neither then nor 45 s after a restart"
    return ok, f"expected version 2 at position {last} within 90 s, got {how}: {a.brief()}"


own_mounts()
run(test)
