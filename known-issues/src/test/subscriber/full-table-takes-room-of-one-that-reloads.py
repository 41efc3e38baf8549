#!/usr/bin/env python3
"""Two tables share a cap. `events` has filled it. `users` is healthy, and gets a version of a fifth of its size.

The sidecar drops the rows of `users` to make room, `events` takes that room at once, and neither version of `users` can be loaded again.
The control leaves out the writes that fill the cap.
"""
from rig import CONTROL, must, noise, note, run, until


def test(rig):
    rig.origin(jvm="-Xms256m -Xmx1500m")
    rig.create("users", builds=True)
    rig.create("events", builds=False)
    rows = lambda v, n: ((f"user-{i}", {"v": v, "p": noise((v, i), 40) * 50}) for i in range(n))
    rig.publish("users", rows("1", 10_000))
    sub = rig.sidecar("s1", "--table", "users", "--table", "events", "--memory-cap", "100MB")
    must("the sidecar", lambda: sub.at("users") and sub.at("events"))
    note(sub.brief("users"))

    def fill(table, writes):
        for w in range(writes):
            rig.write(
                table,
                *({"op": "put", "key": f"more-{w}-{i}", "tags": {"p": noise((w, i), 40) * 50}} for i in range(250)),
            )

    if not CONTROL:
        fill("events", 240)
        must("events at the cap", lambda: "cap" in (sub.status("events").get("reason") or ""))
        note(sub.brief("events"))
    fill("users", 200 if CONTROL else 90)
    must("users at the cap", lambda: "cap" in (sub.status("users").get("reason") or ""))
    note(sub.brief("users"))
    rig.publish("users", rows("2", 10_000), "--force", "--one-wave")
    seen = None

    def done():
        nonlocal seen
        now = [{k: v for k, v in sub.brief(t).items() if k != "staleness_ms"} for t in ("users", "events")]
        if now != seen:
            seen = now
            note(*now)
        return sub.at("users", 2)

    until(done, 75, 1)
    code, body = sub.read("users", "user-7")
    return code == 200, f"expected users to serve its old or its new version, got {code} {body.get('version') or body}"


run(test)
