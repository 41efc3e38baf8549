"""An hourly build changes a row, and no record comes for some nights. The nightly job, stamped with offsets,
leaves that row out. A whole build keeps such a row, and only rollbacks and other whole builds get `base_replaced`,
so each night must be published like the first. In the control the job gives the row."""

import time

from jobs import cut, publish, served, start
from rig import CONTROL, DIR, FILL, inc, run


def scenario():
    c, host = start()
    c.send({"source": "tags-0", "after": -1, "through": 0, "changes": [{**inc("u1"), "offset": 0}]})
    table, stamp = {**FILL, "u1": {"a": "1", "n": "1"}}, {"next_offsets": {"tags-0": 1}}
    publish(c, "night0", table, stamp)
    hour, _ = cut(c, "hour")
    publish(c, "hour", {"new": {"score": "7"}}, hour, "--changed-only")
    c.cli("cut", "release", "--stamp", DIR / "hour", quiet=True)
    if CONTROL:
        table["new"] = {"a": "x"}
    for night in range(1, 7):
        done = publish(c, f"night{night}", {**table, "u2": {"a": f"night {night}"}}, stamp, ok=False)
        if done.returncode:
            return False, f"expected each night's build to be published, got on night {night}: {done.said[-330:]}"
        time.sleep(3)
    row = served(c, host, "new")[0]
    return (row or {}).get("score") == "7", f"expected six nights that keep the hourly row, got six and the row {row}"


run(scenario)
