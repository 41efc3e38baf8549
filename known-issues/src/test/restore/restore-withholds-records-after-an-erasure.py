"""After a backup, a key is erased and unerased directly. Later a source sets its consent. The backup is restored with the newest list, and the source sends again.
CASE before: the erase precedes the backup, and only the unerase follows it. CASE own: all come through the source. --control: no erasure."""
from lib import CASE, Cluster, FILL, add
from rig import CONTROL, main


def scenario(s):
    a = Cluster(s, "a")
    a.publish(FILL, {"position": 0}, quiet=True)
    a.feed("t-0", -1, add("u1"))
    E, U = {"op": "erase", "key": "u2"}, {"op": "unerase", "key": "u2"}
    a.write({"op": "erase", "key": "other"})
    if CASE == "before":
        a.write(E)
        a.write(add("u2", 5))
    d = a.backup()
    later = [{"op": "set_tags", "key": "u2", "tags": {"consent": "no"}}, add("u1")]
    if CONTROL:
        pass
    elif CASE == "before":
        a.write(U)
    elif CASE == "own":
        later = [add("u2"), E, add("u2", 3), U] + later
    else:
        a.write(E)
        a.write(U)
    for i, x in enumerate(later):
        a.feed("t-0", i, x)
    want = a.rows("u1", "u2")
    e = a.backup()
    a.stop()
    b = Cluster(s, "b")
    b.ok("restore", "--from", d, "--erasures", e)
    for i, x in enumerate(later):
        b.feed("t-0", i, x)
    return b.rows("u1", "u2") == want, f"was {want}, is {b.rows('u1', 'u2')}"


main(scenario)
