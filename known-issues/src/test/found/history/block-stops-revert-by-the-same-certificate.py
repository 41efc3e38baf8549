#!/usr/bin/env python3
"""An operator's script, with the admin certificate `ops`, overwrites a row. The operator follows the runbook with that certificate: `writers block ops`, and then `revert --writer ops`.
The promise: no block stops a rollback or a revert. With --control the writer is not blocked."""
import sys

sys.dont_write_bytecode = True

import time

from rig import CONTROL, Cluster, run


def scenario():
    c = Cluster(certificates=["ops=admin"]).start()
    c.build([{"key": "u", "tags": {"consent": "yes"}}], first=True)("--wait", quiet=True)
    time.sleep(2)
    since = int(time.time())
    c.write("script", {"op": "set_tags", "key": "u", "tags": {"consent": "wrong"}}, who="ops")
    CONTROL or c.cli("writers", "block", "ops", who="ops")
    r = c.cli("revert", "--writer", "ops", "--since", since, "--wait", who="ops", ok=False)
    row = c.o.row("u")
    return (
        r.returncode == 0 and row == {"consent": "yes"},
        f"expected the revert to give consent=yes, got exit {r.returncode} and {row}",
    )


run(scenario)
