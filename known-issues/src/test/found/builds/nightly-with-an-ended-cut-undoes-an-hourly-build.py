"""An hourly build that deletes a user is still rolling out when the nightly job takes its cut, so the export has that user.
Nobody writes, and the job releases its cut once it has the export. A build whose cut has ended, and that would undo a later
one, gets `base_replaced`, so the user must stay deleted. In the control one write comes before the nightly's cut."""


from jobs import cut, line, publish, served, start
from rig import CONTROL, DIR, file, inc, lines, must, run


def scenario():
    c, host = start()
    c.write(inc("u9"))
    c.cli("cut", "--stamp", DIR / "hourly", quiet=True)
    hourly = file("hourly/rows.jsonl", lines([line("u1", None)])).parent
    c.cli("publish", hourly, "--changed-only", "--hold", "--wait", quiet=True)
    c.cli("cut", "release", "--stamp", hourly, quiet=True)
    CONTROL and c.write(inc("u8"))
    stamp, rows = cut(c, "night")
    c.cli("cut", "release", "--stamp", DIR / "night", quiet=True)
    c.cli("rollout", "resume", quiet=True)
    must("the hourly version", lambda: c.versions()[-1] == (2, "live"))
    if "u1" not in rows or served(c, host, "u1") != [None]:
        raise RuntimeError("the export was not of the older version")
    done = publish(c, "night", {**rows, "u5": {"a": "tonight"}}, stamp, ok=False)
    row = served(c, host, "u1")[0]
    return row is None, f"expected the user to stay deleted, got the exit status {done.returncode} and the row {row}"


run(scenario)
