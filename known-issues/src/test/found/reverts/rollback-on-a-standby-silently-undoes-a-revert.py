"""A writer is reverted and a nightly build follows. A standby copies both and takes over. The nightly is rolled back there, to the version from before
the revert. That also takes back a build, so it must get `undoes_revert` (rollouts.md). The control rolls back on the primary."""
from rig import CONTROL, Cluster, must, run, spawn
from story import Site, next_second, tags


def scenario():
    site, other = Site(), Cluster("s", 1, "--await-restore")
    follower = spawn("follow", "follow", "--from", site.urls, "--origin", other.urls, "--reload")
    must("the copy", lambda: other.o.read("u5").get("rows") == [site.rows["u5"]])
    since = next_second()
    site.by("etl", tags("u1", consent="BAD"))
    must("the bad change", lambda: other.o.row("u1")["consent"] == "BAD")
    if site.revert("etl", since).returncode:
        raise RuntimeError("the revert failed")
    must("the revert's copy", lambda: other.o.row("u1")["consent"] == "yes")
    rows = site.export(cut := site.cut())
    rows["u2"]["tags"]["age"] = "night"
    site.build(cut, rows.values())
    must("the nightly's copy", lambda: other.o.row("u2")["age"] == "night")
    follower.terminate()
    follower.wait()
    other.cli("sources", "retire", "tidemark.followed", quiet=True)
    there = site if CONTROL else other
    done = there.cli("rollback", "--to", 1, "--wait", ok=False)
    got = there.o.row("u1")["consent"]
    return got == "yes", f"expected a refusal and consent yes, got {got} and exit {done.returncode}: {done.said[-200:]}"


run(scenario)
