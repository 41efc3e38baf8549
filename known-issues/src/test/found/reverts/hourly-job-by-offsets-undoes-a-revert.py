"""A feed sends a bad record, and is reverted. An hourly job then reads the warehouse, which still has that record, and
publishes the rows that changed under a stamp whose offsets include it. It must be refused, as a whole build is.
The control publishes the whole table under that stamp."""
import json
from rig import CONTROL, file, run
from story import Site, next_second, tags


def scenario():
    site = Site()
    site.feed(tags("u5", seg="1"))
    site.rows["u5"]["seg"] = "1"
    since = next_second()
    site.feed(tags("u1", consent="BAD"))
    if site.revert("segments-0", since).returncode or site.row("u1")["consent"] != "yes":
        raise RuntimeError("the revert did not mend the row")
    site.rows["u1"]["consent"] = "BAD"
    cut = site.cut()
    file(
        cut / "_stamp.json",
        json.dumps(json.loads((cut / "_stamp.json").read_text()) | {"next_offsets": {"segments-0": site.offset + 1}}),
    )
    rows = [{"key": key, "tags": row} for key, row in site.rows.items() if CONTROL or key in ("u1", "u5")]
    done = site.build(cut, rows, *([] if CONTROL else ["--changed-only", "--expired-by", 0]), ok=False)
    if done.returncode and "revert" not in done.said:
        raise RuntimeError("refused for another reason")
    got = site.row("u1")["consent"]
    return got == "yes", f"expected a refusal and consent yes, got exit {done.returncode} and consent {got}"


run(scenario)
