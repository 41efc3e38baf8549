"""A writer adds 1,000,000 to a counter of 100, and the hourly job halves counters. `revert` says NOT MENDED, and to run it
again with --over-builds. The hourly job runs once more before the operator does so. That revert must still take the
million back, or say that it has not. In the control no job comes between."""
from rig import CONTROL, inc, run
from story import Site, next_second


def scenario():
    site = Site(n="100")

    def halve():
        row = site.export(cut := site.cut())["u1"]
        row["tags"]["n"] = str(int(row["tags"]["n"]) // 2)
        site.build(cut, [row], "--changed-only", "--expired-by", 0)

    since = next_second()
    site.by("etl", inc("u1", 1_000_000))
    halve()
    if "NOT MENDED" not in site.revert("etl", since).said:
        raise RuntimeError("the first revert named nothing")
    if not CONTROL:
        halve()
    done = site.revert("etl", since, "--over-builds")
    got = int(site.row("u1")["n"])
    return (
        got <= 100 or done.returncode != 0,
        f"expected at most 100 or exit 1, got {got} and exit {done.returncode}: {done.said[-200:]}",
    )


run(scenario)
