#!/usr/bin/env python3
"""A restarted host serves a rollback that is on its disk or on a relay, though every origin is down.
Both hosts are down while their build is rolled back. h1 returns, takes the rollback from its older checkpoint, and restarts with no source.
h2 has a checkpoint of the bad build, and returns beside a relay alone."""
import time
from recordlib import ROOMY, Fleet
from rolloutlib import D, must, run, until


def main():
    fleet = Fleet(dict.fromkeys(["h0", "h1", "h2"], ROOMY), origins=1, rows=3000)
    time.sleep(2)
    first = (D / "h2/checkpoint").read_bytes()
    for host in ("h0", "h1"):
        (D / f"hold-{host}-2").touch()
    fleet.publish("--one-wave", all_rows=False)
    must("a checkpoint of the bad build", lambda: (D / "h2/checkpoint").read_bytes() != first)
    (D / "hold-h1-2").unlink()
    fleet.await_serving(2, "h1", "h2")
    fleet.kill("h1", "h2")
    fleet.command("rollback")
    (D / "hold-h0-2").unlink()
    must("the rollback", lambda: fleet.look()[3] == "live")
    time.sleep(3)
    fleet.start("h1")
    fleet.await_serving(3, "h1")
    fleet.kill("h0", "h1", "o0")
    fleet.freeze("r0")
    fleet.start("h1")
    alone = until(lambda: fleet.serving("h1"), 60)
    fleet.kill("h1")
    fleet.thaw("r0")
    fleet.start("h2")
    served = {"with no source": alone, "beside a relay": until(lambda: fleet.serving("h2"), 60)}
    return fleet.verdict(*(f"{where} it serves {version}" for where, version in served.items() if version != 3))


run(main)
