"""While the nightly job runs, an hourly job takes a segment from a user who has opted out, and resets a counter.
Both tags expire before its publish, and it gives no --expired-by. A removal must stay removed under the nightly, and a reset
counter must keep its later increments, or the build must be refused. In the control the tags expire a day later."""

import time

from jobs import cut, publish, served, sleep_past, start
from rig import CONTROL, FILL, inc, run


def scenario():
    c, host = start()
    soon = int(time.time()) + (86400 if CONTROL else 25)
    c.write(
        {"op": "set_tags", "key": "u1", "tags": {"seg": "1"}, "expires": soon},
        inc("u2", 5, expires=soon),
    )
    night, nightly = cut(c, "night")
    hour, read = cut(c, "hour")
    c.write(inc("u2", 1, ttl="24h"))
    if time.time() > soon - 1 or "seg" not in read["u1"]:
        raise RuntimeError("the tags expired before the jobs had read them")
    CONTROL or sleep_past(soon)
    if publish(c, "hour", {"u1": FILL["u1"], "u2": FILL["u2"]}, hour, "--changed-only", ok=False).returncode:
        return True, "expected the hourly build's edits or a refusal, got a refusal"
    count = served(c, host, "u2")[0].get("n")
    nightly["u1"]["seg"] = ("1", int(time.time()) + 30 * 86400)
    publish(c, "night", nightly, night)
    segment = served(c, host, "u1")[0].get("seg")
    return (segment, count) == (
        None,
        "1",
    ), f"expected no segment and a count of 1, got the segment {segment!r} and the count {count!r}"


run(scenario)
