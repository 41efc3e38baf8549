"""The nightly job takes a cut, and builds from data of its own. Meanwhile the live version is rolled back, and the next hourly build
deletes a user who opted out. Writes go on throughout. A whole build keeps each --changed-only build since its cut, or gets
`base_replaced`, so the user must stay deleted. The control has no rollback."""

import json

from jobs import cut, publish, served, start
from rig import CONTROL, DIR, FILL, inc, run


def scenario():
    c, host = start()

    def hourly(name, rows):
        c.write(inc("u9"))
        stamp, _ = cut(c, name)
        c.write(inc("u9"))
        publish(c, name, rows, stamp, "--changed-only")
        c.cli("cut", "release", "--stamp", DIR / name, quiet=True)
        c.write(inc("u9"))

    hourly("bad", {"u3": {"a": "wrong"}})
    c.cli("cut", "--stamp", DIR / "night", quiet=True)
    nightly = {**FILL, "u9": {"a": "9", "n": "3"}, "u5": {"a": "tonight"}}
    c.write(inc("u9"))
    CONTROL or c.cli("rollback", "--wait", quiet=True)
    hourly("optouts", {"u1": None})
    if served(c, host, "u1") != [None]:
        raise RuntimeError("the hourly build deleted nothing")
    done = publish(c, "night", nightly, json.loads((DIR / "night/_stamp.json").read_text()), ok=False)
    row = served(c, host, "u1")[0]
    return row is None, f"expected the user to stay deleted, got the exit status {done.returncode} and the row {row}"


run(scenario)
