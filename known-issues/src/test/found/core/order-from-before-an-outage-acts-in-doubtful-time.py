"""An order to lift a block on a named table is offered a ticket of 15 s, and all origins lose power just then. 20 s later four of five
are back, two with clocks that are behind, so the time is in doubt. "Commands from before the outage can no longer act".
It is a race, so the script has up to five outages. The control has the outage a second after the offer. It needs libfaketime."""
import signal
import time

from clocks import set_clock
from rig import CONTROL, Cluster, must, note, run


PATH = "/v1/restrictions?kind=writer&writer=bad"


def outage(c):
    """Returns the answer to the late order, and the ticket's age."""
    leader = must("a leader", lambda: next((o for o in c.origins if o.get("/v1/status").get("leader")), None))
    for _ in range(300):  # The last offer counts. The others warm the origins up, as they are in service.
        ticket = must("an offer", lambda: leader.get(PATH, method="DELETE", table="caps").get("ticket"))
    offered = time.monotonic()
    time.sleep(1 if CONTROL else 0)
    for o in [leader, *c.origins]:
        o.signal(signal.SIGKILL)
    time.sleep(16)
    for o in c.origins[2:4]:
        set_clock(o, -3600)
    for o in [o.start() for o in c.origins[:4]]:
        o.wait()
    code, said = must(
        "an answer",
        lambda: (r := c.o.call(f"{PATH}&ticket={ticket}", method="DELETE", table="caps"))[0] in (200, 409) and r,
    )
    age = time.monotonic() - offered
    note(code, said)
    if "clocks disagree" not in c.cli("check", ok=False, quiet=True).said:
        raise RuntimeError("the time is not in doubt")
    return code, age


def scenario():
    c = Cluster(5).start()
    c.cli("table", "create", "caps", "--no-builds")
    c.cli("writers", "block", "bad", "--table", "caps", quiet=True)
    for turn in range(1, 6):
        code, age = outage(c)
        if code == 200:
            break
        c.origins[4].start().wait()  # This ends the doubt.
        time.sleep(3)
    write = c.send(
        {"writer": "bad", "seq": 1, "changes": [{"op": "put", "key": "k", "tags": {"a": "1"}}]}, table="caps"
    )[0]
    return code == 409 and write != 200, (
        f"expected 409 for a ticket of 15 s after {age:.0f} s, and the blocked writer refused, got {code} in outage {turn}, and {write} for its write"
    )


run(scenario)
