"""A nightly job keeps its own state and reads `log` between two cuts, as the manual offers. A writer corrupts rows and
is reverted during the day. The next night must not bring its values back, unless `revert`, `log` or `publish` refuses
or warns of that. In the control the job reads `export`."""

import json

from rig import CONTROL, run
from story import Site, next_second, tags


def scenario():
    site = Site()
    site.by("service", tags("u0", seg="1"))
    yesterday = site.cut()
    state = site.export(yesterday)
    since = next_second()
    site.by("etl", tags("u1", consent="BAD"))
    reverted = site.revert("etl", since)
    if site.row("u1") != site.rows["u1"]:
        raise RuntimeError("the revert did not mend the row")
    site.by("service", tags("u0", seg="2"))
    tonight = site.cut()
    log = site.cli("log", "--after-stamp", yesterday, "--stamp", tonight, ok=False)
    for change in map(json.loads, log.stdout.splitlines()):
        if change.get("op") in ("set_tags", "put"):
            state[change["key"]]["tags"].update(change["tags"])
    done = site.build(tonight, (site.export(tonight) if CONTROL else state).values(), ok=False)
    told = log.returncode or "revert" in (log.said + done.said).lower() or "job" in reverted.said
    got = site.row("u1")
    return (
        got == site.rows["u1"] or bool(told),
        f"expected {site.rows['u1']} or a warning, got {got} and exit {done.returncode}",
    )


run(scenario)
