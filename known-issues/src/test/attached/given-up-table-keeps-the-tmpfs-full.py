#!/usr/bin/env python3
"""A table is replaced by one of another name: the agent is restarted with `new` in place of `old`, and `old` is dropped.
Either fits the tmpfs. `new` must load, and `old` must go.
--control: `old` is dropped before the restart."""
from rig import CONTROL, must, noise, note, own_mounts, run, until

own_mounts()


def test(r):
    r.origin()
    for t in ("old", "new"):
        r.create(t)
        r.publish(t, ((f"k{i}", {"v": noise((t, i), 100) * 40}) for i in range(10000)))
    a = r.agent("a1", r.tmpfs("64m"), "--table", "old")
    must("the agent", a.ready)
    if CONTROL:
        r.drop("old")
        must("the drop", lambda: not (a.share / "old.table").exists())
    a.stop()
    a.start("--table", "new")
    if not CONTROL:
        r.drop("old")
    ready = until(a.ready, 60)
    note(a.files(), a.brief("new"))
    dropped = r.reader("python", a.share, "old").get("k1")
    return (
        ready and "row" not in dropped,
        f"expected a ready agent and no dropped rows, got ready={ready} and {dropped}",
    )


run(test)
