"""The three servers of one part die, of six. An operator removes one of them. table-servers.md: "If the parts cannot move, the command fails and
names any silent server." --control leaves one of the three running."""
from placed import await_idle, holdings, servers, settled
from rig import CONTROL, Cluster, FILL, must, run, spawn, until
import time


def scenario():
    c = Cluster("o", 1).wait()
    ts = servers(c, 6)
    await_idle(c, 6)
    c.create("users", "--placed")
    c.publish(FILL, name="users")
    must("six servers to share the table", lambda: settled(c) and sum(map(bool, holdings(c, "users").values())) == 6)
    held = holdings(c, "users")
    dying = [s for s in ts if 0 in held[s.name]][: 2 if CONTROL else 3]
    for s in dying:
        s.kill()
    time.sleep(5)
    command = spawn("remove", "table-servers", "remove", dying[0].name, "--origin", c.urls)
    ended = until(lambda: command.poll() is not None, 150)
    return bool(ended), f"expected the command to end within 150 s, got exit {command.poll()}: {command.said()[-200:]}"


run(scenario)
