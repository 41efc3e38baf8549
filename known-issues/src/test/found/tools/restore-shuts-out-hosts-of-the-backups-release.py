"""A fleet of 0.5.0 loses its origins, and is restored onto this release, by the manual's steps, while its host runs. The table has a limit of size.
"After a restore, the backup's features are enabled at once, and the others ten minutes later" (upgrading.md), so the host must be able to adopt.
The control has no limit of size."""
from rig import CONTROL, DIR, FILL, TM, Cluster, old, put, run, until


def scenario():
    c = Cluster("o", 1, tm=old()).wait()
    c.create("users")
    host = c.node("host", "subscriber", "--table", "users")
    c.publish(FILL, name="users")
    if not CONTROL:
        c.cli("table", "limit", "users", "--max-size", "1GB")
    host.wait()
    c.cli("backup", "--all-tables", "--to", DIR / "backup")
    c.tm = c.o.tm = TM
    c.o.wipe().start("--await-restore").wait()
    c.cli("restore", "--from", DIR / "backup", "--erasures", DIR / "backup")
    features = c.features()
    c.cli("adopt", "--all-tables", ok=False)
    c.write(put("new", {"a": "1"}), table="users")
    fed = until(lambda: host.read("new", table="users").get("rows") == [{"a": "1"}], 40)
    c.cli("status", "--table", "users", ok=False)
    return (
        bool(fed),
        f"expected the running host of 0.5.0 to adopt the table, got the features {features} and {host.brief('users')}",
    )


run(scenario)
