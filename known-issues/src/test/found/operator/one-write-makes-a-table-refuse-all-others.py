"""A blocked writer with the role `write` sends an empty write under the source name tidemark.followed. That role only saves
changes (security.md), and only a standby waits for `follow` (standby.md), so other writers must go on.
The control gives the source another name."""


from rig import CONTROL, Cluster, FILL, credentials, js, note, put, run, until


def scenario():
    credentials("origin", "admin", "etl=write", "bidder=write")
    c = Cluster("o", 1).wait()
    c.publish(FILL)
    c.cli("writers", "block", "etl", "--reason", "wrong segments")
    name = "etl-0" if CONTROL else "tidemark.followed"
    note(c.o.call("/v1/changes", {"source": name, "after": -1, "through": 0, "changes": []}, who="etl"))
    c.cli("writers", "unblock", "etl")
    body, last = {"writer": "bidder", "seq": 1, "changes": [put("u1", {"a": "new"})]}, []
    saved = until(lambda: last.append(c.o.call("/v1/changes", body, who="bidder")) or last[-1][0] == 200, 20)
    check = c.cli("check", ok=False)
    return bool(saved), (
        f"expected another writer's write to be saved, got {last[-1][0]} {js(last[-1][1]).get('error', '')}, "
        f"while check exits with {check.returncode}"
    )


run(scenario)
