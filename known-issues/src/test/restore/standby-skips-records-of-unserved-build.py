"""The primary's version 2 starts t-0 at offset 99, and is held at the canaries when the primary is lost. The standby takes over, and the feed goes on from where it stands there.
CASE wrote: the source has saved one record meanwhile. By default version 2 was rolled back instead, which the primary marks. --control: version 2 is live."""
import time
from lib import CASE, Cluster, FILL, TM, add
from rig import CONTROL, call, main, must


def scenario(s):
    a = Cluster(s, "a")
    a.publish(FILL, {"position": 0}, quiet=True)
    b = Cluster(s, "b")
    held = CASE in ("held", "wrote") and not CONTROL
    if held:
        a.sub("s1")
    f = s.spawn("f", [TM, "follow", "--reload", "--origin", b.urls, "--from", a.urls])
    must("the standby", lambda: call(b.https[0], "/v1/read", {"keys": ["u1"]})[0] == 200)
    assert a.publish({**FILL, "u1": {"n": "100"}}, {"offsets": {"t-0": 99}}, *["--hold"] * held) == 0
    time.sleep(5)
    if CASE == "wrote":
        a.feed("t-0", 99, add("u1"))
        time.sleep(3)
    if CASE is None and not CONTROL:
        a.ok("rollback", "--wait")
        time.sleep(8)
    f.kill()
    a.stop()
    b.ok("sources", "retire", "tidemark.followed")
    at = b.offsets().get("t-0", -1)
    b.feed("t-0", at, *[add("u1")] * (109 - at))
    b.cli("versions")
    return (
        b.row("u1") == {"n": "110"} or bool(b.aside()),
        f"the source stood at {at}; 110 records count {b.row('u1')}; set aside {len(b.aside())}; check exited {b.cli('check')[0]}",
    )


main(scenario)
