"""Each of 2,000 rows has five `seg:N` tags, and a broken job leaves them all out. Earlier, one write incremented `seg:7:clicks` in
one row. A build in which a whole prefix vanishes from over half the rows gets `content_ruined`, and only the incremented name,
with any digits, is exempt. In the control that counter is called `clicks:7`."""


from jobs import cut, publish, served, start
from rig import CONTROL, noise, run


def scenario():
    plain = {f"p{i}": {"profile": noise(i, 400)} for i in range(2000)}
    c, host = start(
        {k: {**row, **{f"seg:{(i + 97 * j) % 500}": "1" for j in range(5)}} for i, (k, row) in enumerate(plain.items())}
    )
    c.write({"op": "increment", "key": "p1", "name": "clicks:7" if CONTROL else "seg:7:clicks", "by": 1})
    stamp, rows = cut(c, "input")
    broken = {
        k: {n: v for n, v in row.items() if not n.startswith("seg:") or n.endswith("clicks")} for k, row in rows.items()
    }
    done = publish(c, "night", broken, stamp, ok=False)
    bare = sum(
        not any(n.startswith("seg:") and not n.endswith("clicks") for n in row) for row in served(c, host, *plain)
    )
    return (
        bare == 0,
        f"expected a refusal, got the exit status {done.returncode} and {bare} of 2000 rows with no segment",
    )


run(scenario)
