"""Origins that await a restore hold `release-5` back, so that the former subscribers of 0.4.1 can come. A client whose only role
is `write` asks for it at once. That role only saves changes (security.md), and the origins enable a feature only once every node
has it (upgrading.md), so the host must still be able to adopt the restored table. The control sends no such request."""


from rig import CONTROL, Cluster, DIR, FILL, TM, credentials, note, old, put, run, until


def scenario():
    former = old()
    credentials("origin", "admin", "etl=write", "host=subscriber")
    c = Cluster("o", 1, tm=former).wait()
    host = c.node("host", "subscriber")
    c.publish(FILL)
    host.wait()
    c.cli("backup", "--to", DIR / "backup")
    host.stop()  # It is being redeployed.
    c.tm = c.o.wipe().tm = TM
    c.o.start("--await-restore").wait()
    if not CONTROL:
        note(c.o.call("/v1/copies/features?names=release-5&at_once=true", b"", who="etl"))
    host.start()
    c.cli("restore", "--from", DIR / "backup")
    c.cli("adopt", "--give-up")
    c.write(put("u1", {"a": "new"}))
    current = until(lambda: host.read("u1").get("rows") == [{"a": "new"}], 45)
    return (
        bool(current),
        f"expected the host of 0.4.1 to serve the restored table, got {host.brief()} with the features {c.features()}",
    )


run(scenario)
