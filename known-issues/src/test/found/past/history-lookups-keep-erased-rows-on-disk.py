#!/usr/bin/env python3
"""A job that has only the right to read looks up other users' history without pause, from three threads. A user is erased, and the three
origins' clocks are moved on by 30 hours, with `--log-retention 5s`. The row must leave every running node's disk within the retention
plus 24 hours. --control: the job reads the same keys' rows, and not their history."""
import time
from pastlib import send, start, tags
from rig import CONTROL, DIR, ENV, background, clock, files_with, must, noise, note, run, until

SECRET, CLOCK = noise("secret", 48), DIR / "clock"


def main():
    CLOCK.write_text("+0\n")
    ENV.update({k: v for k, v in clock("+0").items() if k != "FAKETIME"})
    ENV.update(FAKETIME_TIMESTAMP_FILE=str(CLOCK), FAKETIME_CACHE_DURATION="1")
    c = start({}, "o", 3, "--log-retention", "5s")
    answers = []

    def look_up(origin):
        while True:
            answers.append(
                origin.call("/v1/read" if CONTROL else "/v1/history", {"keys": [f"u{len(answers) % 200}"]})[0]
            )
            time.sleep(0.02 * CONTROL)

    for origin in c.origins:
        background(look_up, origin)
    must("lookups", lambda: answers.count(200) > 20)
    send(c, "app", tags("ann", v=SECRET))
    holders = lambda: sorted(
        {f"{o.name}/{name.split('/')[0]}" for o in c.origins for name in files_with(o.dir, SECRET)}
    )
    must("the row on disk", holders)
    send(c, "privacy", {"op": "erase", "key": "ann"})
    for hours in (0, 13, 25, 30):
        CLOCK.write_text(f"+{hours * 3600}\n")
        for _ in range(15):
            send(c, "app", tags("u1", a=str(time.time())))
            time.sleep(1)
        note(
            hours,
            "hours on, the log starts after",
            c.o.get("/v1/fleet").get("log_after"),
            "and the row is in",
            holders(),
        )
    until(lambda: not holders(), 30, 2)
    note(answers.count(200), "of", len(answers), "lookups were answered")
    c.cli("check", ok=False)
    left = holders()
    return not left, f"expected the row in no file 30 hours after its erasure, got it in {left}"


run(main)
