"""The standby has copied every change when the primary dies, so the host gives up nothing. `adopt` needs --give-up
only if subscribers may lose a change (commands.md), and otherwise the flag guards nothing. The control restores a backup of the same state."""


from rig import CONTROL, Cluster, DIR, FILL, must, put, run


def scenario():
    p, s = Cluster("p", 1), Cluster("s", 1, "--await-restore")
    host = p.wait().node("host", "subscriber")
    p.publish(FILL)
    p.write(put("u1", {"a": "last"}))
    must("the host", lambda: host.read("u1").get("rows") == [{"a": "last"}])
    if CONTROL:
        p.cli("backup", "--to", DIR / "backup")
        s.wait().cli("restore", "--from", DIR / "backup")
    else:
        s.wait().cli("follow", "--from", p.urls, "--until-end")
        s.cli("sources", "retire", "tidemark.followed")
    p.o.kill()
    host.stop()
    host.c = s
    host.start()
    must("the host's report", lambda: s.o.get("/v1/adopt").get("subscribers"))
    r = s.cli("adopt", ok=False)
    return r.returncode == 0, f"expected a plain adopt to go ahead, got exit {r.returncode}: {r.said[:160]}"


run(scenario)
