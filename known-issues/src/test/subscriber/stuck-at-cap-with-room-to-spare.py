"""One write adds 1 to a counter in each of 80,000 rows of 1 KB. The table does not grow, and takes under a third
of the sidecar's cap. The sidecar must apply it, and what follows.
--wide: 400 rows of 200 KB instead, and so only 400 changes.  --control: the same changes in 20 writes."""
import shutil
import sys
import time
from rig import CONTROL, must, note, run, until

ROWS, TAGS = (400, 8000) if "--wide" in sys.argv else (80_000, 40)


def test(r):
    r.origin()
    r.publish(
        (f"u{i}", {"n": "0", **{f"segment-{j:05}": str(1799000000 + (i * 31 + j * 17) % 5000) for j in range(TAGS)}})
        for i in range(ROWS)
    )
    s = r.sidecar("s1", "--memory-cap", "80MB")
    must("version 1", s.ready)
    time.sleep(2)
    changes = [{"op": "increment", "key": f"u{i}", "name": "n", "by": 1} for i in range(ROWS)]
    size = ROWS // 20 if CONTROL else ROWS
    for i in range(0, ROWS, size):
        r.write(changes[i : i + size])
        time.sleep(0.1)
    last = r.write([{"op": "set_tags", "key": "small", "tags": {"a": "1"}}])
    ok = until(lambda: s.status().get("position") == last, 30)
    if not ok:
        note("stuck:", s.status())
        s.stop()
        shutil.rmtree(s.dir)
        s.start()
        note("restarted on an empty folder")
        until(lambda: s.status().get("position") == last, 20)
    st = s.status()
    return ok, (
        f"expected: position {last} within 30 s; got: {'that' if ok else 'stuck. 20 s after a restart on an empty folder'}: position {st.get('position')}, "
        f"state {st.get('state')}, {st.get('memory_bytes')} bytes in use under a cap of 80 MB, reason: {st.get('reason')}"
    )


run(test)
