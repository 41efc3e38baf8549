"""A user is erased, returns, and has a row again when the backup is taken. The backup is restored twice, the second
time with the newest list of erased keys, which the restored cluster gave. Nobody was erased since the backup, so its rows must all
come back (guarantees.md: no saved change is lost). The control names the backup's own list. A refusal also holds."""


from rig import CONTROL, Cluster, DIR, FILL, put, run


def scenario():
    c = Cluster("o", 1).wait()
    c.publish(FILL)
    c.write({"op": "erase", "key": "u1"})
    c.write({"op": "unerase", "key": "u1"})
    c.write(put("u1", {"a": "back"}))
    backup, newest = DIR / "backup", DIR / "newest"
    c.cli("backup", "--to", backup)
    c.o.wipe().start("--await-restore").wait()
    c.cli("restore", "--from", backup, "--erasures", backup)
    if c.o.row("u1") != {"a": "back"}:
        raise RuntimeError("the first restore lost the row")
    c.cli("backup", "--only-erasures", "--to", newest)
    c.o.wipe().start("--await-restore").wait()
    if c.cli("restore", "--from", backup, "--erasures", backup if CONTROL else newest, ok=False).returncode:
        c.cli("restore", "--from", backup, "--erasures", backup)
    row = c.o.row("u1")
    return row == {"a": "back"}, f"expected the returning user's row, got {row}"


run(scenario)
