"""A writer is reverted, a standby copies that version and takes over, and the warehouse job publishes there. The build
must be refused, or go without the reverted change. The bad change is a direct write, or with --fed a record that the
job reads. --late starts the standby after the revert. --restored has a restored backup in the standby's place. The
control publishes on the cluster that reverted."""
import json, sys
from rig import CONTROL, DIR, Cluster, file, must, run, spawn, table
from story import Site, next_second, tags

FED, LATE, RESTORED = (flag in sys.argv for flag in ("--fed", "--late", "--restored"))


def follow(site, other):
    follower = spawn("follow", "follow", "--from", site.urls, "--origin", other.urls, "--reload")
    must("the copy", lambda: other.o.read("u5").get("rows") == [site.rows["u5"]])
    return follower


def scenario():
    site, other = Site(), Cluster("s", 1, "--await-restore")
    site.feed(tags("u5", seg="1"))
    site.rows["u5"]["seg"] = "1"
    follower = None if LATE or RESTORED else follow(site, other)
    since = next_second()
    if FED:
        site.feed(tags("u1", consent="BAD"))
        site.rows["u1"]["consent"] = "BAD"
    else:
        site.by("etl", tags("u1", consent="BAD"))
    if site.revert("segments-0" if FED else "etl", since).returncode:
        raise RuntimeError("the revert failed")
    site.feed(tags("u6", seg="1"))
    site.rows["u6"]["seg"] = "1"
    if RESTORED:
        site.cli("backup", "--to", DIR / "backup")
        other.cli("restore", "--from", DIR / "backup")
    else:
        follower = follower or follow(site, other)
        must("the reload", lambda: other.o.row("u1")["consent"] == "yes" and "seg" in other.o.row("u6"))
        follower.terminate()
        follower.wait()
        other.cli("sources", "retire", "tidemark.followed", quiet=True)
    there, folder = site if CONTROL else other, site.folder()
    file(folder / "rows.jsonl", table(site.rows))
    file(folder / "_stamp.json", json.dumps({"next_offsets": {"segments-0": site.offset + 1}, "rows": len(site.rows)}))
    done = there.cli("publish", folder, "--wait", ok=False)
    if "--force=older" in done.said:
        # A standby cannot tell what its copies were built from, and asks this of any job that lacks a direct write.
        done = there.cli("publish", folder, "--wait", "--force=older", ok=False)
    got = there.o.row("u1")["consent"]
    told = done.returncode == 0 or "--force=reverted" in done.said
    return got == "yes" and told, f"expected consent yes, got {got} and exit {done.returncode}: {done.said[-200:]}"


run(scenario)
