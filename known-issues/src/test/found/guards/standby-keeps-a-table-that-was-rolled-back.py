"""The primary rolls `users` back while `follow` runs, and later drops it. The standby has not been used, so its follower must drop the copy too
(standby.md). The control makes no rollback."""
from rig import CONTROL, DIR, FILL, Cluster, must, note, run, spawn, until


def scenario():
    c, s = Cluster("o", 1), Cluster("s", 1, "--await-restore")
    c.wait().create("users")
    s.wait().create("users", "--await-restore")
    c.publish(FILL | {"v": {"n": "1"}}, name="users")
    spawn("follow", "follow", "--from", c.urls, "--origin", s.urls, "--table", "users", "--reload")

    def copied(n):
        must(f"version {n} at the standby", lambda: s.o.read("v", table="users").get("rows") == [{"n": n}])

    copied("1")
    c.publish(FILL | {"v": {"n": "2"}}, name="users")
    copied("2")
    if not CONTROL:
        c.cli("rollback", "--table", "users", "--wait")
        copied("1")
        must("the rollback's table", lambda: "-v3-" in str(s.o.get("/v1/versions", "users")))
    note([(v["version"], v.get("id"), v.get("rollback_of")) for v in s.o.get("/v1/versions", "users")["versions"]])
    c.cli("table", "drop", "users", "--yes")
    gone = until(lambda: "users" not in str(s.o.get("/v1/tables")), 20)
    return bool(gone), f"expected the standby to drop its copy, got {(DIR / 'follow.log').read_text()[-300:]!r}"


run(scenario)
