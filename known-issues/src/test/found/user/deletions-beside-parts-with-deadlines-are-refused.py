"""An hourly build has its rows in CSV or Parquet with a column of deadlines, and its deletions in JSON Lines beside
them, as the reference tells it to. It must be published. The control has no deletions."""

import time

from rig import CONTROL, file, lines, run
from story import Site


def scenario():
    site = Site()
    cut = site.cut()
    file(cut / "rows.csv", f"key,seg:auto,until\nu1,0.5,{int(time.time()) + 86400}\n")
    if not CONTROL:
        file(cut / "gone.jsonl", lines([{"key": "u2", "deleted": True}]))
    done = site.cli("publish", cut, "--changed-only", "--expires-column", "until", "--wait", ok=False)
    want, got = [{"seg:auto": "0.5"}, site.rows["u2"] if CONTROL else None], [site.row("u1"), site.row("u2")]
    return got == want, f"expected {want}, got {got} and {done.said[-150:]!r}"


run(scenario)
