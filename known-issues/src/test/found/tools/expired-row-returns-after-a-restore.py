"""After a restore, a client removes a tag from a row that expired before the restore. The row is absent, so that does nothing (changes.md, expiry.md),
and reads hide expired tags "as usual meanwhile". Another row is created and emptied, and so must exist. The control makes no restore."""
import time

from rig import CONTROL, DIR, FILL, Cluster, must, put, run


def scenario():
    c = Cluster("o", 1).wait()
    c.publish(FILL)
    c.write(put("gone", {"seg": "1"}, ttl="10s"), put("kept", {"seg": "1"}, ttl="10s"))
    c.cli("backup", "--to", DIR / "backup")
    time.sleep(11)
    if not CONTROL:
        c.o.wipe().start("--await-restore").wait()
        c.cli("restore", "--from", DIR / "backup", quiet=True)
    host = c.node("host", "subscriber").wait()
    must("the expiry", lambda: host.read("gone", "kept").get("rows") == [None, None])
    last = c.write(
        {"op": "remove_tags", "key": "gone", "names": ["seg"]},
        {"op": "set_tags", "key": "kept", "tags": {"new": "1"}},
        {"op": "remove_tags", "key": "kept", "names": ["new"]},
    )
    must("the write", lambda: host.status().get("position") >= last)
    rows = host.read("gone", "kept")["rows"]
    return rows == [None, {}], f"expected [None, {{}}], got {rows}"


run(scenario)
