#!/usr/bin/env python3
"""A continuous feed is declared, and has yet to catch up. The agent is live, as its state ignores feeds. An attached reader's status() says `behind`, and that the agent has stopped. --control: no feed."""
import subprocess
import time
from rig import CONTROL, Cluster, FILL, HERE, java, must, run, shm


def scenario():
    c = Cluster().wait()
    c.publish(FILL)
    share = shm() / "tables"
    agent = c.node("agent", "subscriber", "--share", share).wait()
    if not CONTROL:
        must("the feed", lambda: c.o.call("/v1/feeds/proof", {"feed": "tags", "ends": {"tags-0": -1}})[0] == 200)
    time.sleep(6)
    said = subprocess.check_output(
        [*java(), "-cp", "out/cli/lib/*", HERE / "State.java", share], text=True, timeout=120
    )
    if agent.status()["state"] != "live":
        raise RuntimeError("the agent is not live")
    return "BEHIND" not in said, f"expected live, as the agent says, got {said[said.find('state='):][:260]}"


run(scenario)
