"""The runbook: block, revert, restart the nightly job from a new cut, unblock, and revert again what was still wrong, with the
same command. The job's cut has the first changes mended and lacks the later ones, so it must pass. The control gives the
second revert a later --since."""
from rig import CONTROL, run
from story import Site, next_second, tags


def scenario():
    site = Site()
    since = next_second()
    site.by("etl", tags("u1", consent="BAD"))
    site.revert("etl", since)
    rows = site.export(cut := site.cut())
    later = next_second()
    site.by("etl", tags("u2", consent="BAD"))
    site.revert("etl", later if CONTROL else since)
    if any(row["tags"]["consent"] != "yes" for row in rows.values()):
        raise RuntimeError("the job read a bad value")
    rows["u3"]["tags"]["age"] = "99"
    done = site.build(cut, rows.values(), ok=False)
    return done.returncode == 0, f"expected the job to pass, got exit {done.returncode}: {done.said[-250:]}"


run(scenario)
