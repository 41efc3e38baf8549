#!/usr/bin/env python3
"""An agent serves a rolling version 2. It is replaced afresh: its shared files are deleted as attaching.md says, and it has a new name and --dir.
Running readers must not go back to version 1.
--control: the shared files are kept."""
from rig import CONTROL, must, note, run, until


def test(r):
    r.origin()
    r.publish("default", [("k", {"v": "1"})])
    agents = [r.agent(name, r.share()) for name in ("a1", "a2", "a3")]
    must("the agents", lambda: all(a.ready() for a in agents))
    r.publish("default", [("k", {"v": "2"})], "--hold")
    a = must("a canary", lambda: [a for a in agents if a.status().get("version") == 2])[0]
    readers = [r.reader(language, a.share) for language in ("python", "java")]
    versions = lambda: [each.get("k").get("version") for each in readers]
    must("version 2", lambda: versions() == [2, 2])
    for name in ("b1", "b2", "b3", "b4"):  # A name may fall among the canaries by chance.
        a.stop()
        for f in [] if CONTROL else list(a.share.iterdir()):
            f.unlink()
        a = r.agent(name, a.share)
        until(a.ready, 20)
        if back := until(lambda: versions() == [1, 1], 4):
            break
    note(r.cli("versions")[1])
    return not back, f"expected version 2 throughout, got {versions()}"


run(test)
