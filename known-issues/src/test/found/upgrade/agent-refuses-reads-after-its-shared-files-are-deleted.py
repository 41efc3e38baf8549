"""The shared files of a serving agent are deleted, and it reloads into new ones. A subscriber that is ready must stay
ready, and during a reload its own reads must show the last complete state, as its attached readers' do.
The control deletes nothing."""

import time

from rig import CONTROL, Cluster, Reader, js, must, noise, note, run, shm


def scenario():
    c = Cluster().wait()
    c.publish({f"u{i}": {"a": noise(i, 200)} for i in range(60000)})
    share = shm()
    s = c.node("s1", "subscriber", "--share", share).wait()
    reader = Reader(share)
    must("a first read", lambda: reader.get("u1").get("row") and s.read("u1").get("rows"))
    for f in [] if CONTROL else list(share.iterdir()):
        f.unlink()
    refused, attached, end = [], 0, time.monotonic() + 10
    while time.monotonic() < end:
        code, out = s.call("/v1/read", {"keys": ["u1"]})
        refused += [js(out).get("message", "")[:70]] * (code == 503)
        attached += "error" in reader.get("u1")
    note(set(refused))
    return (
        not refused and not attached,
        f"expected no refused read, got {len(refused)} at the agent and {attached} at its reader",
    )


run(scenario)
