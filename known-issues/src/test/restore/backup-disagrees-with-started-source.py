"""Version 2's stamp starts the source t-0 at offset 99, and holds its 100 increments. After a backup and restore the feed goes on from where the source stands.
CASE held: version 2 is held at the canaries while the origins are backed up. --control: it is live.
By default it is live, no change has followed, and a subscriber is backed up. --control: a change has followed."""
import time
from lib import CASE, Cluster, FILL, add
from rig import CONTROL, main


def scenario(s):
    a = Cluster(s, "a")
    a.publish(FILL, {"position": 0})
    p = a.sub("s1")
    time.sleep(2)
    held = CASE == "held"
    assert a.publish({**FILL, "u1": {"n": "100"}}, {"offsets": {"t-0": 99}}, *["--hold"] * (held and not CONTROL)) == 0
    if CONTROL:
        a.write(add("u2"))
    time.sleep(6)
    d = a.backup(*([] if held else ["--subscriber", f"http://127.0.0.1:{p}"]))
    a.stop()
    b = Cluster(s, "b")
    b.ok("restore", "--from", d)
    at = b.offsets().get("t-0", -1)
    b.feed("t-0", at, *[add("u1")] * (109 - at))
    code = b.cli("check")[0]
    return (
        b.row("u1") == {"n": "110"} or bool(b.aside()),
        f"the restored source stood at {at}; 110 records count {b.row('u1')}; set aside {b.aside()}; check exited {code}",
    )


main(scenario)
