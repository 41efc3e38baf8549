"""A million small changes, a refresh, and then 200 MB of log that rewrites the same 50 rows. The table stays near 2 MB,
so the sidecar's folder is allowed 48 MiB. The script grants twice that.  --control: no small changes come first."""
import time
from rig import CONTROL, must, noise, note, run, until


def table(build):
    return ((f"u{i}", {"t": noise((i, build if i % 50 == 0 else 0), 400)}) for i in range(2000))


def size(folder):
    total = 0
    for f in folder.rglob("*"):
        try:
            total += f.stat().st_blocks * 512
        except OSError:
            pass
    return total >> 20


def test(r):
    r.origin()
    r.publish(table(1))
    s = r.sidecar("s1")
    must("version 1", s.ready)
    small = [{"op": "increment", "key": f"c{i % 100}", "name": "n", "by": 1} for i in range(20000)]
    for _ in range(0 if CONTROL else 50):
        r.write(small)
    r.publish(table(2), "--wait", "--force")
    time.sleep(20)
    note("after the refresh and its checkpoint:", size(s.dir), "MiB")
    for n in range(400):
        r.write([{"op": "put", "key": f"big{i}", "tags": {"t": noise((n, i), 20000)}} for i in range(50)])
        time.sleep(0.03)
    must("the head", lambda: s.status().get("position") == r.head)
    ok = until(lambda: size(s.dir) <= 96, 40, 1)
    st = s.status()
    return (
        ok,
        f"expected: at most 96 MiB, 40 s after the last write; got: {size(s.dir)} MiB, of which {size(s.dir / 'log')} are log, for a table of {st['row_bytes'] >> 20} MiB",
    )


run(test)
