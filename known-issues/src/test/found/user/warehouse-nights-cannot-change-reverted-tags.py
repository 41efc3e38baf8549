"""A direct writer corrupts a table that a warehouse job rebuilds by offsets, and is reverted. Later one user withdraws
consent and another leaves, which the next two nights' builds say. The table must then hold what it would without that
writer, unless `publish` refuses or says that the revert overrides the build. The control has no bad writer."""

import json

from rig import CONTROL, file, run, table
from story import Site, next_second, tags


def scenario():
    site = Site()

    def night(user):
        site.feed(tags(user, seg="1"))
        site.rows[user]["seg"] = "1"
        folder = site.folder()
        file(folder / "rows.jsonl", table(site.rows))
        file(
            folder / "_stamp.json",
            json.dumps({"next_offsets": {"segments-0": site.offset + 1}, "rows": len(site.rows)}),
        )
        return site.cli("publish", folder, "--wait", ok=False)

    if night("u50").returncode:
        raise RuntimeError("the first night failed")
    since = next_second()
    if not CONTROL:
        site.by("etl", tags("u1", consent="BAD"), tags("u2", consent="BAD"))
        if site.revert("etl", since).returncode or site.row("u1") != site.rows["u1"]:
            raise RuntimeError("the revert did not mend the rows")
    site.rows["u1"]["consent"] = "no"
    del site.rows["u2"]
    nights = [night("u51"), night("u52")]
    want, got = [site.rows["u1"], None], [site.row("u1"), site.row("u2")]
    told = all(each.returncode or "revert" in each.said.lower() for each in nights)
    return (
        got == want or told,
        f"expected the build's rows {want} or word of the revert, got {got} and exits {[each.returncode for each in nights]}",
    )


run(scenario)
