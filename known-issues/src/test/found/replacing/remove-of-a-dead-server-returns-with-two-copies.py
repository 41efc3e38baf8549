"""Two of five table servers die. An operator removes one of them. table-servers.md: `remove` "returns once they have three answering
copies without it". --control kills only the one that is removed."""
from placed import await_idle, holdings, servers, settled
from rig import CONTROL, Cluster, FILL, must, run
import time


def scenario():
    c = Cluster("o", 1).wait()
    ts = servers(c, 5)
    await_idle(c, 5)
    c.create("users", "--placed")
    c.publish(FILL, name="users")
    must("five servers to share the table", lambda: settled(c) and sum(map(bool, holdings(c, "users").values())) == 5)
    held, leaving = holdings(c, "users"), ts[0]
    other = max(ts[1:], key=lambda s: len(set(held[s.name]) & set(held[leaving.name])))
    for s in [leaving] + [other] * (not CONTROL):
        s.kill()
    time.sleep(5)
    r = c.cli("table-servers", "remove", leaving.name, ok=False, t=200)
    running = [s.status("users").get("groups", []) for s in ts[1:] if s.p.poll() is None]
    short = [group for group in held[leaving.name] if sum(group in own for own in running) < 3]
    return (
        bool(r.returncode) or not short,
        f"expected three answering copies of its {len(held[leaving.name])} groups, got {len(short)} with fewer",
    )


run(scenario)
