"""On one bad day a build is wrong and so is a writer. The operator reverts the writer, and then rolls back to the
version before the build, both as the runbook says. The writer's changes must stay reverted, unless the rollback is
refused or says that it undoes a revert. The control rolls back first, and reverts afterwards."""


from rig import CONTROL, inc, run
from story import Site, next_second, tags


def scenario():
    site = Site()
    site.by("service", inc("u0"))
    cut = site.cut()
    rows = site.export(cut)
    rows["u5"]["tags"]["age"] = "BAD"
    site.build(cut, rows.values())
    since = next_second()
    site.by("etl", tags("u1", consent="BAD"), {"op": "delete", "key": "u2"})
    if not CONTROL and (site.revert("etl", since).returncode or site.row("u1") != site.rows["u1"]):
        raise RuntimeError("the revert did not mend the rows")
    site.cli("diff", 1, 2)
    done = site.cli("rollback", "--to", 1, "--wait", ok=False)
    if CONTROL:
        site.revert("etl", since)
    want, got = [site.rows["u1"], site.rows["u2"]], [site.row("u1"), site.row("u2")]
    return (
        got == want or "revert" in done.said.lower(),
        f"expected {want} or word of the revert, got {got} and {done.stdout.strip()!r}",
    )


run(scenario)
