"""A running host of 0.5.0 keeps the new feature off. Its table is dropped, the origin restarts, and the table is created again. A feature waits for
every node that has reported in the last ten minutes, so the host must load the new table. The control has no restart."""
import time

from rig import CONTROL, FILL, TM, Cluster, must, note, old, run, until


def scenario():
    c = Cluster("o", 1, tm=old()).wait()
    c.create("users")
    c.publish(FILL, name="users")
    host = c.node("host", "subscriber", "--table", "users").wait()
    c.tm = TM
    c.o.roll(TM).wait()
    must("the wait", lambda: any(f.get("lacked_by") == ["host"] for f in c.o.get("/v1/fleet").get("features", [])))
    c.cli("table", "drop", "users", "--yes")
    time.sleep(4)
    if "release-5-1" in c.features():
        raise RuntimeError("the feature was enabled before the restart")
    if not CONTROL:
        c.o.roll(TM).wait()
    until(lambda: "release-5-1" in c.features(), 12)
    c.create("users")
    c.publish({"new": {"a": "1"}}, name="users")
    note(c.features())
    fed = until(lambda: host.read("new", table="users").get("rows") == [{"a": "1"}], 30)
    return (
        bool(fed),
        f"expected the host to load the new table, got {host.brief('users')} and {c.cli('check', ok=False, quiet=True).said!r}",
    )


run(scenario)
