"""The cluster's admin limits a table's size, which protects the hosts that it shares with other tables. "Creating, limiting and
dropping tables" need an unrestricted admin (security.md), so the admin of that table alone must not lift the limit.
The control tries to lift its rate limit."""


from rig import CONTROL, Cluster, credentials, run


def scenario():
    credentials("origin", "admin", "team=admin:spend")
    c = Cluster("o", 1).wait()
    c.create("spend")
    c.cli("table", "limit", "spend", "--max-size", "1MB", "--max-rate", "1000")
    limits = lambda: [
        (t["max_rate"], len(t.get("restrictions", []))) for t in c.o.get("/v1/tables")["tables"] if t["name"] == "spend"
    ]
    before = limits()
    r = c.cli("table", "limit", "spend", "--max-rate" if CONTROL else "--max-size", "none", who="team", ok=False)
    return limits() == before, f"expected a refusal and both limits, got exit {r.returncode}: {r.said}"


run(scenario)
