"""A direct writer spoils a table that a warehouse job rebuilds, and is reverted as the runbook says. Its changes are void,
so no build needs them. The nights that follow must pass, also once the log has dropped them, and `check` must not ask
to keep them. The control has no bad writer."""
import json, time
from rig import CONTROL, Cluster, DIR, file, run, table


def scenario():
    c = Cluster("o", 1, "--log-retention", "20s").wait()
    rows, offset = {f"u{i}": {"consent": "yes"} for i in range(200)}, [-1]
    c.publish(rows)

    def feed():
        n = offset[0] + 1
        rows[f"u{n % 200}"]["seg"] = str(n)
        c.send(
            {
                "source": "segments-0",
                "after": n - 1,
                "through": n,
                "changes": [{"op": "set_tags", "key": f"u{n % 200}", "tags": {"seg": str(n)}, "offset": n}],
            }
        )
        offset[0] = n

    def night():
        feed()
        folder = DIR / f"night{offset[0]}"
        file(folder / "rows.jsonl", table(rows))
        file(folder / "_stamp.json", json.dumps({"next_offsets": {"segments-0": offset[0] + 1}, "rows": len(rows)}))
        return c.cli("publish", folder, "--wait", ok=False)

    night()
    time.sleep(1.2)
    since = int(time.time())
    if not CONTROL:
        c.send({"writer": "etl", "seq": 1, "changes": [{"op": "set_tags", "key": "u7", "tags": {"consent": "BAD"}}]})
        c.cli("revert", "--writer", "etl", "--since", since, "--wait")
    nights, warned = [], False
    for _ in range(5):
        nights.append(night())
        warned |= "direct writes" in c.cli("check", ok=False).said
        if nights[-1].returncode:
            break
        for _ in range(15):
            feed()
            time.sleep(1)
    exits = [each.returncode for each in nights]
    return (
        not any(exits) and not warned,
        f"expected every night to pass with no warning, got exits {exits}, warned {warned}: {nights[-1].said[-300:]}",
    )


run(scenario)
