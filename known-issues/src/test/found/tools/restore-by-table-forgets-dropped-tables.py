"""A table was dropped, and a host still has it on its list, as tables.md allows. The origins lose their disks, and each table is restored with --table,
as recovering.md says where the furthest subscriber differs between tables. A host that then starts with that list must become ready.
The control restores the whole set at once."""
from rig import CONTROL, DIR, FILL, Cluster, must, run, until


def scenario():
    c = Cluster("o", 1).wait()
    tables = ["--table", "users", "--table", "gone"]
    for name in tables[1::2]:
        c.create(name)
        c.publish(FILL, name=name)
    host = c.node("host", "subscriber", *tables).wait()
    c.cli("table", "drop", "gone", "--yes")
    must("the drop", lambda: host.status("gone").get("dropped"))
    c.cli("backup", "--all-tables", "--to", DIR / "backup")
    c.o.wipe().start("--await-restore").wait()
    for chosen in [[]] if CONTROL else [["--table", "users"], ["--table", "default"]]:
        c.cli("restore", "--from", DIR / "backup", "--erasures", DIR / "backup", *chosen)
    c.cli("adopt", "--all-tables", quiet=True)
    must("the adoption", lambda: host.status("users").get("state") == "live")
    host.stop()
    host.start()
    ready = until(host.ready, 45)
    return (
        bool(ready),
        f"expected the restarted host to be ready, got {host.call('/readyz')}, and {c.cli('check', ok=False, quiet=True).said!r}",
    )


run(scenario)
