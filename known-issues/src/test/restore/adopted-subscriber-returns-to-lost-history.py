"""The origin goes back to an old copy, saves other changes, and the subscriber is adopted. WAIT (6) s later the origin stops and the subscriber is killed and restarted, with no change saved since.
It must serve a state of the adopted history, or none. CASE up: the origin stays up. --control: the origin keeps its disk, so nothing is adopted."""
import os
import shutil
import sys
import time
from lib import CASE, Cluster, FILL, add
from rig import CONTROL, call, main, must, note


def scenario(s):
    a = Cluster(s, "a")
    a.publish(FILL, {"position": 0}, quiet=True)
    p = a.sub("s1")
    rd = lambda: call(p, "/v1/read", {"keys": ["u1", "u2"]})[1]
    level = lambda: must("level", lambda: rd().get("rows") == a.rows("u1", "u2"))
    a.write(*[add("u1")] * 10)
    a.stop()
    shutil.copytree(s.dir / "a0", s.dir / "copy")
    a.start()
    if not CONTROL:
        a.feed("lost", -1, *[add("u2")] * 10)
    level()
    time.sleep(2)
    a.stop()
    if not CONTROL:
        shutil.rmtree(s.dir / "a0")
        shutil.copytree(s.dir / "copy", s.dir / "a0")
    a.start()
    a.write(*[add("u1", 100)] * 15)
    time.sleep(4)
    if "--restarted" in sys.argv:
        s.procs["s1"].terminate()
        s.procs["s1"].wait()
        a.sub("s1")
    a.ok("adopt")
    level()
    if "--write" in sys.argv:
        a.write(add("u1"))
        level()
    time.sleep(int(os.environ.get("WAIT", 6)))
    before = rd()
    note(sorted(str(f.relative_to(s.dir)) for f in (s.dir / "s1").rglob("*.log")))
    if CASE != "up":
        a.stop()
    s.procs["s1"].send_signal(15 if "--term" in sys.argv else 9)
    s.procs["s1"].wait()
    a.sub("s1")
    after = rd()
    note(s.said("s1")[-3000:])
    return (
        after["rows"][1] == {"n": "0"},
        f"it served {before}; restarted, {after}. u2 was raised only in the lost history",
    )


main(scenario)
