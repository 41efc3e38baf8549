"""A power cut takes two origins, and a moment later their leader, which has just been sent a tag with a ttl of 10 s.
All are back after 20 s, and the client repeats its write. A change is saved once a majority has it, and a ttl counts from
the save, so the tag must be alive when the answer comes. In the control the first try is not sent."""

import time

from jobs import served, start
from rig import CONTROL, background, js, must, put, run


def scenario():
    c, host = start(origins=3)
    c.write(put("warm", {"a": "1"}, ttl="1h"))
    for attempt in range(3):
        leader = c.leader()
        others = [o for o in c.origins if o is not leader]
        key = f"session{attempt}"
        body = {"writer": key, "seq": 1, "changes": [put(key, {"open": "1"}, ttl="10s")]}
        leader.call(
            "/v1/changes", {"writer": f"warm{attempt}", "seq": 1, "changes": [put("warm", {"a": "1"}, ttl="1h")]}
        )
        for o in others:
            o.pause()
        CONTROL or background(leader.call, "/v1/changes", body)
        time.sleep(0.08)
        for o in [leader, *others]:
            o.kill()
        time.sleep(20)
        for o in c.origins:
            o.start()
        code, _ = c.send(body, limit=120)
        answered = time.time()
        if code != 200:
            raise RuntimeError(f"the write got {code}")
        log = must("the log", lambda: (r := leader.call("/v1/log?after=0"))[0] == 200 and key.encode() in r[1] and r[1])
        left = next(js(each) for each in log.splitlines() if key.encode() in each)["expires"]["open"] - answered
        if left <= 0 or CONTROL:
            break
        c.wait()
    row = served(c, host, key)[0]
    return (
        left > 0,
        f"expected the tag to be alive when its write was acknowledged, got {left:.0f} s to live and the row {row}",
    )


run(scenario)
