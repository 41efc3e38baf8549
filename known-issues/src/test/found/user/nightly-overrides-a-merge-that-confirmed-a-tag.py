"""While the nightly job runs, a `publish --merge` sets consent to "yes" for a user who has that already, and removes a
tag that another does not have. The nightly build gives both other values. "A tag that they set or removed overrides
the job's", so the merge must win. In the control the merge's values differ from the table's."""


from rig import CONTROL, inc, run
from story import Site, tags


def scenario():
    site = Site()
    site.by("service", inc("u0"), *[tags("u1", consent="unknown"), tags("u2", seg="0")] * CONTROL)
    night = site.cut()
    rows = site.export(night)
    rows["u1"]["tags"]["consent"] = "stale"
    rows["u2"]["tags"]["seg"] = "stale"
    site.build(site.cut(), [{"key": "u1", "tags": {"consent": "yes"}}, {"key": "u2", "tags": {"seg": None}}], "--merge")
    site.build(night, rows.values())
    want, got = [site.rows["u1"], site.rows["u2"]], [site.row("u1"), site.row("u2")]
    return got == want, f"expected the merge's values {want}, got {got}"


run(scenario)
