"""Twenty rows of 500 KB are replaced 1,000 times in all, one to a write. A sidecar with a heap of 256 MB, as a container
of 1 GB gives it, follows that with ease. It is then restarted, and must come back.
--control: the same bytes as 1,000 writes of 100 rows of 5 KB."""
from rig import CONTROL, must, noise, note, run, until


def test(r):
    r.origin()
    r.publish((f"u{i}", {"t": noise(i, 400)}) for i in range(2000))
    s = r.sidecar("s1", jvm="-Xmx256m")
    must("version 1", s.ready)
    rows, size = (100, 5_000) if CONTROL else (1, 500_000)
    for n in range(1000):
        value = (f"segment-{n}=1;" * size)[:size]
        r.write([{"op": "put", "key": f"big{n % 20}-{i}", "tags": {"t": value}} for i in range(rows)])
        until(lambda: s.status().get("position") == r.head, 5, 0.002)
    st = s.status()
    if st.get("position") != r.head:
        raise RuntimeError(f"it did not follow: {st} {s.log()[-300:]}")
    note(f"followed to {r.head}; the table is {st['row_bytes'] >> 20} MiB")
    s.stop()
    exits = []
    for attempt in range(3):
        s.start()
        until(lambda: s.p.poll() is not None or (s.ready() and s.status().get("position") == r.head), 30)
        if s.p.poll() is None:
            break
        exits.append(s.p.returncode)
        note("exit", s.p.returncode, s.log().splitlines()[-1][:200])
    ok = not exits and s.ready() and s.status().get("position") == r.head
    return ok, f"expected: ready at position {r.head} after a restart; got: " + (
        "that"
        if ok
        else f"exits {exits} in {attempt + 1} starts, {s.log().count('OutOfMemoryError')} OutOfMemoryErrors"
    )


run(test)
