"""While the follower is stopped, version 2 starts t-0 at 99, and version 3 is published and rolled back. The follower catches up, and the standby takes over. --control: no rollback."""
import time
from lib import Cluster, FILL, add
from rig import CONTROL, main


def scenario(s):
    a = Cluster(s, "a")
    a.publish(FILL, {"position": 0}, quiet=True)
    b = Cluster(s, "b")
    follow = lambda: b.ok("follow", "--reload", "--until-end", "--from", a.urls)
    follow()
    for k in "xy":
        assert a.publish({**FILL, "u1": {"n": "100"}, k: {}}, {"offsets": {"t-0": 99}}, quiet=True) == 0
    if not CONTROL:
        a.ok("rollback", "--wait")
    follow()
    follow()
    a.stop()
    b.ok("sources", "retire", "tidemark.followed")
    time.sleep(2)
    at = b.offsets().get("t-0", -1)
    b.feed("t-0", at, *[add("u1")] * (109 - at))
    return b.row("u1") == {"n": "110"}, f"the source stood at {at}; 110 records count {b.row('u1')}"


main(scenario)
