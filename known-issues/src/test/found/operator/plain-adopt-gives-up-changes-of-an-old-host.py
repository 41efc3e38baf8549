"""A host of 0.4.1 has the only copy of a saved write, and is away while the operator runs a plain `adopt`.
"Without --give-up, adopt gives up no change or build that a subscriber has" (guarantees.md). The control runs that host on this release."""


from rig import CONTROL, Cluster, DIR, FILL, TM, must, old, put, run, until


def scenario():
    former = old()
    c = Cluster("o", 1, tm=former).wait()
    behind, ahead = c.node("behind", "subscriber"), c.node("ahead", "subscriber", tm=TM if CONTROL else former)
    c.publish(FILL)
    c.write(put("u1", {"a": "in the backup"}))
    must("the hosts", lambda: all(h.read("u1").get("rows") == [{"a": "in the backup"}] for h in (behind, ahead)))
    c.cli("backup", "--to", DIR / "backup")
    behind.stop()
    c.write(put("u1", {"a": "only copy"}))
    must("the write", lambda: ahead.row("u1") == {"a": "only copy"})
    ahead.stop()
    c.tm = c.o.wipe().tm = TM
    c.o.start("--await-restore").wait()
    behind.start()
    c.cli("restore", "--from", DIR / "backup")
    must("the first host", lambda: c.o.get("/v1/adopt").get("subscribers"))
    r = c.cli("adopt", ok=False)
    ahead.start()
    lost = until(lambda: ahead.read("u1").get("rows") == [{"a": "in the backup"}], 30)
    return (
        not lost,
        f"expected the host to keep its write after an adopt that exited with {r.returncode}, got {ahead.row('u1')}",
    )


run(scenario)
