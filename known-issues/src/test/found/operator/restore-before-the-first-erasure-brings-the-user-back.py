"""A backup is taken, a user is then erased, and the origins lose their disks. The subscriber has applied the erasure.
A plain `restore` of that backup must not silently bring the user back (erasure.md): it asks for the list, or leaves the row out.
The control takes the backup after another key's erasure."""


from rig import CONTROL, Cluster, DIR, FILL, must, run


def scenario():
    c = Cluster("o", 1).wait()
    host = c.node("host", "subscriber")
    c.publish(FILL)
    if CONTROL:
        c.write({"op": "erase", "key": "u2"})
    c.cli("backup", "--to", DIR / "backup")
    c.write({"op": "erase", "key": "u1"})
    must("the erasure", lambda: host.read("u1").get("rows") == [None])
    c.o.wipe().start("--await-restore").wait()
    r = c.cli("restore", "--from", DIR / "backup", ok=False)
    if r.returncode and "eras" not in r.said:
        raise RuntimeError("the restore failed for another reason")
    row = None if r.returncode else c.o.row("u1")
    return row is None, f"expected a refusal, or no row for the erased user, got exit {r.returncode} and the row {row}"


run(scenario)
