"""The manual's scoring job sets `score` and removes `old-score` with a null, here for 2,000 users. It must be
published, or else refused for a true reason: no line of a `--merge` build replaces its whole row. The control has 900
users."""


from rig import CONTROL, run
from story import Site


def scenario():
    site = Site(900 if CONTROL else 2000, **{"old-score": "0.1"})
    rows = [{"key": key, "tags": {"score": f"0.{i}", "old-score": None}} for i, key in enumerate(site.rows)]
    done = site.build(site.cut(), rows, "--merge", ok=False)
    held = "old-score" not in site.row("u1") if done.returncode == 0 else "whole row" not in done.said
    return held, f"expected a version or a true reason, got exit {done.returncode} and {done.said[-230:]!r}"


run(scenario)
