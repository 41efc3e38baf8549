"""A host with room for one version and `--behind-after 10m` is drained for a rollback whose log is too long to fetch ahead, and its origin stops
answering in the notice. It has a checkpoint of its version, so it must go back to that and serve. --control leaves --behind-after at its default."""
import time

from drainlib import build_of, rewrite
from rig import CONTROL, Cluster, js, must, noise, note, put, run, until

OUTAGE = 60


def scenario():
    c = Cluster().wait()
    memory = js(rewrite(c, "one", "--json").stdout)["memory_bytes"]
    flags = [] if CONTROL else ["--behind-after", "10m"]
    rewrite(c, "two")
    for i in range(110):  # The day's changes.
        c.write(*[put(f"hot{j}", {"x": noise((i, j), 1600)}) for j in range(1000)])
    # It is new, so its disk lacks the log of the day.
    h = c.node("h", "subscriber", "--memory-cap", int(1.4 * memory), "--drain-notice", "3s", *flags).wait()
    must("the rewrite", lambda: h.ready() and build_of(h) == "two" and c.versions()[-1][1] == "live")
    for i in range(8):  # From these it learns how large a change is.
        c.write(*[put(f"hot{j}", {"x": noise((j, i, 1), 1600)}) for j in range(1000)])
    time.sleep(3)
    c.cli("rollback")
    must("the notice", lambda: not h.ready(), 60, 0.02)
    time.sleep(1)
    c.o.pause()
    time.sleep(4)
    note(h.brief())
    answers = until(lambda: build_of(h) in ("one", "two"), OUTAGE)
    got = build_of(h)
    note(got, h.brief())
    c.o.thaw()
    must("the rollback", lambda: h.ready() and build_of(h) == "one")
    return bool(answers), f"expected the host to answer reads within {OUTAGE} s of the notice's end, got {got}"


run(scenario)
