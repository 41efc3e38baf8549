"""The nightly job leaves out two users. While it runs, the hourly score job merges lines that change neither: one repeats
the score, and one has the manual's null for a tag that is long gone. Only a row that a later build *changed* is kept,
so both must go. In the control the merge does not name them."""
from rig import CONTROL, run
from story import Site


def scenario():
    site = Site(score="0.7")
    rows = site.export(night := site.cut())
    same = [{"key": "u1", "tags": {"score": "0.7"}}, {"key": "u2", "tags": {"old-score": None}}]
    site.build(site.cut(), [{"key": "u3", "tags": {"score": "0.9"}}, *([] if CONTROL else same)], "--merge")
    del rows["u1"], rows["u2"]
    site.build(night, rows.values(), "--expect-rows", len(rows))
    got = [site.row("u1"), site.row("u2")]
    return got == [None, None], f"expected both users to be gone, got {got}"


run(scenario)
