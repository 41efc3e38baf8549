#!/usr/bin/env python3
"""While a rollout is held, the log is kept for six hours beyond its retention (E5, RO26).

Two subscribers, `--log-retention 10s`, and a build published with --hold. The one that is no canary has the whole delta, but
goes on reporting that it is loading, so the leader drops no log. With --control the build is not held.
"""
import threading, time
from rig import CONTROL, run, until


def test(c):
    rows = {f"user-{i}": {"auto": str(i * 7919)} for i in range(3000)}

    def writes():
        for _ in range(1000):
            c.write({"op": "delete", "key": "nobody"})
            time.sleep(0.3)

    c.ok("publish", c.table("rows.jsonl", rows), "--at", 0, "--wait")
    c.ok(
        "publish", c.table("rows.jsonl", {**rows, "user-1": {}}), "--at", 0, "--wait", *([] if CONTROL else ["--hold"])
    )
    erased = c.write({"op": "erase", "key": "user-7"})["last"]
    threading.Thread(target=writes, daemon=True).start()
    start, dropped = time.monotonic(), lambda: c.o.call("/v1/fleet")[1].get("log_after", 0)
    held = until(lambda: dropped() >= erased, 120, 1)
    return (
        bool(held),
        f"expected the log to be dropped past position {erased}, got {dropped()} after {time.monotonic() - start:.0f} s",
    )


run(test, subs=2, origin_args=("--wave-interval", "1s", "--log-retention", "10s"))
