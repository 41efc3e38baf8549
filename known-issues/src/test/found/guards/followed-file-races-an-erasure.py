"""`write --follow --erased skip` is behind on a file that puts 200 users over and over, in a placed table with three origins. Meanwhile a clerk erases
each user. No row may be left once the file is saved (erasure.md, "A feed's backlog"). The control has no table servers."""
import time

from rig import CONTROL, FILL, Cluster, file, lines, must, note, put, run, spawn

USERS, ROUNDS = 200, 900


def scenario():
    c = Cluster("o", 3).wait()
    for n in range(0 if CONTROL else 3):
        c.node(f"ts{n}", "table-server")
    c.create("users", *["--placed"] * (not CONTROL))
    c.publish(FILL, name="users")
    backlog = [put(f"x{i}", {"round": str(n)}) for n in range(ROUNDS) for i in range(USERS)]
    feed = file("feed.jsonl", lines(backlog + [put("last", {"a": "1"})]))
    c.cli("table", "limit", "users", "--max-writer-rate", 3000)
    spawn("write", "write", "--follow", feed, "--erased", "skip", "--table", "users", "--origin", c.urls)
    must("the first lines", lambda: c.o.row("x0", "users"))
    for i in range(USERS):
        c.write({"op": "erase", "key": f"x{i}"}, table="users")
        time.sleep(0.01)
    if c.o.row("last", "users"):
        raise RuntimeError("the file was saved before the last erasure")
    must("the last line", lambda: c.o.row("last", "users"), 120)
    note(c.o.get("/v1/feeds", "users"))
    back = [row for row in c.o.read(*[f"x{i}" for i in range(USERS)], table="users")["rows"] if row]
    return not back, f"expected no row for the {USERS} erased users, got {len(back)}"


run(scenario)
