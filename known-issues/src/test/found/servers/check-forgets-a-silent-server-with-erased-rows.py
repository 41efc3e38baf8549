"""One of four table servers freezes, its parts move after a minute, and a user is erased. The row stays on the frozen server's disk.
`check` warns about anything that would keep an erased row for longer, such as a silent node, so it must name that server. With --control the server is thawed."""


from placed import await_idle, check, holdings, servers, settled
from rig import CONTROL, Cluster, FILL, files_with, inc, must, noise, run, until

SECRETS = {f"user{i}": noise(i, 40) for i in range(30)}


def scenario():
    c = Cluster("o", 1, "--log-retention", "5s").wait()
    ts = servers(c, 4)
    await_idle(c, 4)
    c.create("users", "--placed")
    c.publish({**FILL, **{key: {"mail": secret} for key, secret in SECRETS.items()}}, name="users")
    kept = lambda s: [key for key, secret in SECRETS.items() if files_with(s.dir, secret)]
    frozen = ts[3]
    must("the fourth server to have rows", lambda: settled(c) and kept(frozen), step=1)
    frozen.pause()
    at = c.write(*[{"op": "erase", "key": key} for key in SECRETS], table="users")
    must("its parts to move", lambda: not holdings(c, "users").get(frozen.name), 150, 1)
    if CONTROL:
        frozen.thaw()

    def cleared(some):
        c.write(inc("u1"), table="users")
        return c.o.get("/v1/status", "users").get("log_after", 0) >= at and not any(map(kept, some))

    must("the others to drop the rows", lambda: cleared(ts[:3]), 90, 2)
    until(lambda: cleared([frozen]), 60 if CONTROL else 10, 2)
    left, (_, said) = kept(frozen), check(c)
    return (
        not left or frozen.name in said,
        f"expected no erased row on {frozen.name}, or check to name it, got {len(left)} rows there and: {said}",
    )


run(scenario)
