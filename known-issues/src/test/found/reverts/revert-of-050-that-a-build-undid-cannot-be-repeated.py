"""Under 0.5.0 a feed is reverted, and the warehouse job brings the bad record back that night, as nothing asked it.
After the upgrade the operator repeats the revert. It must mend the row or name it, and with --over-builds mend it.
The control does not upgrade."""
import json
from rig import CONTROL, OLD, RELEASE, TM, file, run, table

RELEASE["now"] = OLD
from story import Site, next_second, tags


def scenario():
    site = Site()
    site.feed(tags("u5", seg="1"))
    site.rows["u5"]["seg"] = "1"
    since = next_second()
    site.feed(tags("u1", consent="BAD"))
    if site.revert("segments-0", since).returncode or site.row("u1")["consent"] != "yes":
        raise RuntimeError("the revert did not mend the row")
    site.feed(tags("u6", seg="1"))
    site.rows["u6"]["seg"], site.rows["u1"]["consent"] = "1", "BAD"
    folder = site.folder()
    file(folder / "rows.jsonl", table(site.rows))
    file(folder / "_stamp.json", json.dumps({"next_offsets": {"segments-0": site.offset + 1}, "rows": len(site.rows)}))
    site.cli("publish", folder, "--wait")
    if site.row("u1")["consent"] != "BAD":
        raise RuntimeError("0.5.0 kept the revert")
    if not CONTROL:
        site.o.stop()
        RELEASE["now"] = TM
        site.o.start().wait()
    plain = site.revert("segments-0", since)
    # Release 0.5.0 names the row, but exits with 0.
    told = plain.returncode or (CONTROL and "NOT MENDED" in plain.said) or site.row("u1")["consent"] == "yes"
    over = site.revert("segments-0", since, "--over-builds")
    got = site.row("u1")["consent"]
    return (
        told and got == "yes",
        f"expected the row to be named and then mended, got exits {plain.returncode} and {over.returncode}, and consent {got}",
    )


run(scenario)
