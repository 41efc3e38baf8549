"""The nightly job exports its cut. While it runs, and nobody writes, an operator takes a new cut and publishes the whole table
without a user. A build that would undo a whole build from another cut gets `base_replaced`, so the user must stay out.
In the control one write comes between the two cuts."""


from jobs import cut, publish, served, start
from rig import CONTROL, DIR, inc, run


def scenario():
    c, host = start()
    c.write(inc("u9"))
    night, nightly = cut(c, "night")
    CONTROL and c.write(inc("u8"))
    fix, rows = cut(c, "fix")
    del rows["u1"]
    publish(c, "fix", rows, fix)
    c.cli("cut", "release", "--stamp", DIR / "fix", quiet=True)
    done = publish(c, "night", {**nightly, "u5": {"a": "tonight"}}, night, ok=False)
    row = served(c, host, "u1")[0]
    return row is None, f"expected a refusal, got the exit status {done.returncode} and the removed row back as {row}"


run(scenario)
