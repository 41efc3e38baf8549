"""A build resets a counter that was near the limit of 64 bits, a writer increments it, and the build is rolled back. Only with --allow-misfits may
a sum pass its limit (changes.md), so the rollback must be refused. In the control the old value is small."""
from rig import CONTROL, FILL, Cluster, inc, run


def scenario():
    c = Cluster("o", 1).wait()
    c.publish(FILL | {"cap": {"n": "10" if CONTROL else str(2**63 - 1)}})
    c.publish(FILL | {"cap": {"n": "0"}})
    c.write(inc("cap", 3))
    r = c.cli("rollback", "--wait", ok=CONTROL)
    value = c.o.row("cap")["n"]
    code, _ = c.send({"writer": "next", "seq": 1, "changes": [inc("cap")]})
    return (
        int(value) < 2**63,
        f"expected a refusal or a 64-bit counter, got exit {r.returncode} and {value}, whose next increment gets {code}",
    )


run(scenario)
