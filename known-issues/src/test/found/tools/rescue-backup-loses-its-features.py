"""recovering.md's "All origins have lost their disks", step by step: new origins, a backup of the subscriber, `restore`, `adopt`.
`restore` at once enables the features of the backup's cluster, so the log names writers, and the runbook's `history`, `writers block` and
`revert` work. The control backs the subscriber up before the new origins start."""
import json
import time

from rig import CONTROL, DIR, FILL, Cluster, must, note, put, run


def scenario():
    c = Cluster("o", 1).wait()
    host = c.node("host", "subscriber")
    c.publish(FILL)
    host.wait()
    must("the feature", lambda: "release-5" in host.status().get("features"))
    c.o.wipe()

    def rescue():
        c.cli("backup", "--all-tables", "--subscriber", host.url, "--to", DIR / "rescue")

    if CONTROL:
        rescue()
    c.o.start("--await-restore").wait()
    c.cli("adopt", "--dry-run", quiet=True)
    if not CONTROL:
        rescue()
    note("the backup names", json.loads((DIR / "rescue/default/backup.json").read_text())["features"])
    c.cli("restore", "--from", DIR / "rescue", quiet=True)
    c.cli("adopt", "--all-tables", quiet=True)
    must("the adoption", lambda: host.status().get("state") == "live")
    time.sleep(3)
    since = int(time.time())
    c.send({"writer": "etl", "seq": 1, "changes": [put("u1", {"a": "bad"})]})
    named = '"writer":"etl"' in c.cli("log", "--after", 0, "--positions").said
    steps = [("history", "u1"), ("writers", "block", "etl"), ("revert", "--writer", "etl", "--since", since, "--wait")]
    refused = [step[0] for step in steps if c.cli(*step, ok=False).returncode]
    return (
        named and not refused,
        f"expected a named writer and no refusal, got named={named}, the refusals {refused} and the features {c.features()}",
    )


run(scenario)
