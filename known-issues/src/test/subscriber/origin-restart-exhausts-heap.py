"""Twenty rows of 1.2 MB are replaced 1,000 times in all, one to a write. An origin with a heap of 1 GB, as a container
of 4 GB gives it, saves and applies them with ease. It is then restarted, and must come back.
--control: the same bytes as 1,000 writes of 100 rows of 12 KB."""
from rig import CONTROL, call, must, noise, note, run, until


def test(r):
    r.origin(jvm="-Xmx1g")
    r.publish((f"u{i}", {"t": noise(i, 400)}) for i in range(2000))
    o = r.o
    rows, size = (100, 12_000) if CONTROL else (1, 1_200_000)
    for n in range(1000):
        value = (f"segment-{n}=1;" * (size // 10))[:size]
        r.write([{"op": "put", "key": f"big{n % 20}-{i}", "tags": {"t": value}} for i in range(rows)])
    level = lambda: call(o.http, "/v1/read", {"keys": ["u1"]}, t=2)[1].get("position") == r.head
    must("the origin's table", level)
    note("saved and applied", r.head)
    o.stop()
    exits = []
    for attempt in range(3):
        o.start()
        until(lambda: o.p.poll() is not None or level(), 35)
        if o.p.poll() is None:
            break
        exits.append(o.p.returncode)
        note("exit", o.p.returncode, o.log().splitlines()[-1][:200])
    ok = not exits and level()
    return ok, f"expected: reads at position {r.head} after a restart; got: " + (
        "that"
        if ok
        else f"exits {exits} in {attempt + 1} starts, {o.log().count('OutOfMemoryError')} OutOfMemoryErrors"
    )


run(test)
