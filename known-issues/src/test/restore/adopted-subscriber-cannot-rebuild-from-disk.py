"""A subscriber is adopted after a restore, to a log that has changes by then. More changes follow, and a publish (CASE position: none).
The origins then stop, and the subscriber is restarted with SIGTERM. It must rebuild what it served from its own disk. --control: the changes come only after the adoption."""
import os
import shutil
import time
from lib import CASE, Cluster, FILL, add
from rig import CONTROL, call, main, must, note


def scenario(s):
    a = Cluster(s, "a")
    a.publish(FILL, {"position": 0}, quiet=True)
    p = a.sub("s1")
    rd = lambda: call(p, "/v1/read", {"keys": ["u1", "u2"]})[1]
    level = lambda: must(
        "level",
        lambda: rd().get("rows") == a.rows("u1", "u2")
        and rd().get("staleness_ms") is not None
        and rd()["staleness_ms"] < 1000,
    )
    a.feed("t-0", -1, *[add("u1")] * 10)
    level()
    d = a.backup()
    a.stop()
    shutil.rmtree(s.dir / "a0")
    a.start()
    a.ok("restore", "--from", d)
    time.sleep(4)
    if not CONTROL:
        a.feed("t-0", 9, *[add("u1")] * 10)
        time.sleep(2)
    a.ok("adopt")
    level()
    if CONTROL:
        time.sleep(2)
        a.feed("t-0", 9, *[add("u1")] * 10)
    for i in range(20):
        a.write(add("u1"))
        time.sleep(0.25)
    if CASE != "position":
        assert a.publish({**FILL, "u1": {"n": "10"}, "u2": {"n": "7"}}, {"position": 0}, "--force", quiet=True) == 0
    level()
    time.sleep(int(os.environ.get("WAIT", 2)))
    before = rd()
    a.stop()
    s.procs["s1"].terminate()
    s.procs["s1"].wait()
    try:
        a.sub("s1")
    except RuntimeError:
        note(call(p, "/v1/status"))
    after = rd()
    note(s.said("s1")[-1500:])
    return after.get("rows") == before["rows"], f"it served {before}; restarted, {after}"


main(scenario)
