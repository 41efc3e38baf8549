#!/usr/bin/env python3
"""An erased row leaves every running node's disk within --log-retention plus 24 hours. One host stays on the first version, as it vetoes the second. A build is
halted, the next is paused at its canary, and three more are queued. --rollback pauses a rollback instead. Wall clocks are moved on with libfaketime."""
import glob, os, sys, time
from recordlib import ROOMY, SECRET, Fleet
from rolloutlib import D, ENV, cli, must, run

LIB = os.environ.get("FAKETIME_LIB", next(glob.iglob("/usr/lib/*/faketime/libfaketimeMT.so.1"), ""))
CLOCK = D / "clock"


def holds(path):
    try:
        return SECRET[100:140] in path.read_bytes()
    except OSError:
        return False


def holders():
    return sorted({str(p.relative_to(D))[:18] for p in D.glob("[orh][0-9]/**/*") if holds(p)})


def main():
    assert os.path.exists(LIB), "needs libfaketime"
    CLOCK.write_text("+0\n")
    ENV.update(LD_PRELOAD=LIB, FAKETIME_TIMESTAMP_FILE=str(CLOCK), FAKETIME_CACHE_DURATION="1")
    ENV.update(FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0", NO_FAKE_STAT="1")
    fleet = Fleet({"h0": ROOMY, "h1": ROOMY, "h2": ROOMY, "h3": ROOMY}, rows=5000, retention="90s")
    fleet.kill("h3")
    fleet.publish("--one-wave", all_rows=False)
    must("version 2", lambda: fleet.look()[2] == "live")
    (D / "veto-h3-2").touch()
    if "--rollback" in sys.argv:
        for host in fleet.caps:
            (D / f"hold-{host}-3").touch()
        fleet.command("rollback")
    else:
        for gate in ["hold-h0-3", *(f"hold-{host}-4" for host in fleet.caps)]:
            (D / gate).touch()
        fleet.publish("--one-wave", veto="h0", all_rows=False)
        for _ in range(4):
            fleet.publish(all_rows=False)
        (D / "hold-h0-3").unlink()
        must("the halt", lambda: fleet.look()[4] == "rolling")
    assert fleet.command("rollout", "pause") == 0
    for gate in D.glob("hold-*"):
        gate.unlink()
    # The leader rests between two cuts for 30 s of real time, unless the retention is shorter.
    fleet.retention = "5s"
    fleet.kill(*fleet.origins)
    fleet.heal()
    must("the host that vetoes", lambda: fleet.serving("h3"))
    erase = {"writer": "e", "seq": 1, "changes": [{"op": "erase", "key": "victim"}]}
    must("the erasure", lambda: fleet.ask("/v1/changes", erase))
    assert holders()
    for hours in (0, 7, 13, 19, 24):
        CLOCK.write_text(f"+{hours * 3600}\n")
        time.sleep(25)
        fleet.say(hours, "h on:", fleet.look(), [fleet.serving(h) for h in fleet.caps], holders())
    left = holders()
    print(cli("check"))
    return not left, f"24 hours after the erasure, its row is in {left or 'no file'}"


run(main)
