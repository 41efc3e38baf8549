"""A relay carries six tables when its disk hangs. Their writes take all its workers, so a table that is created now never starts there.
--control leaves the disk working."""
import time
from hung import hangable
from rig import CONTROL, must, run, until


def test(lab):
    o = lab.origin("o")
    lab.up([o])
    tables = [f"t{i}" for i in range(6)]
    for t in tables:
        lab.create(t)
    r = lab.relay("r")
    r.jvm += " -XX:ActiveProcessorCount=2"
    switch = hangable(lab, r)
    lab.up([r])
    for t in tables:
        lab.trickle(t, 2)
    live = lambda t: r.status(t).get("state") == "live"
    must("live tables", lambda: all(map(live, tables)))
    if not CONTROL:
        switch.touch()
    time.sleep(15)
    if not all(map(live, tables)):
        raise RuntimeError("the old tables stopped")
    lab.create("fresh")
    return (
        bool(until(lambda: live("fresh"), 60)),
        f"expected the relay to carry a new table within 60 s, got {r.brief('fresh')}",
    )


run(test)
