"""A writer corrupts rows while the nightly job runs, and the operator mends them with `revert --over-builds`, as the
runbook says, before anything else is written. He then reverts the writer again from the same time, for a change that came later (step 5).
A revert must not give rows the reverted writer's values back. The control does not run the second revert."""


from rig import CONTROL, run
from story import Site, next_second, tags


def scenario():
    site = Site()
    cut = site.cut()
    rows = site.export(cut)
    since = next_second()
    site.by("etl", tags("u1", consent="BAD"), {"op": "delete", "key": "u2"})
    site.build(cut, rows.values())
    site.revert("etl", since, "--over-builds")
    want = [site.rows["u1"], site.rows["u2"]]
    if [site.row("u1"), site.row("u2")] != want:
        raise RuntimeError("the first revert did not mend the rows")
    site.by("etl", tags("u9", consent="BAD"))
    if not CONTROL:
        site.revert("etl", since)
    got = [site.row("u1"), site.row("u2")]
    return got == want, f"expected the mended rows {want}, got {got}"


run(scenario)
