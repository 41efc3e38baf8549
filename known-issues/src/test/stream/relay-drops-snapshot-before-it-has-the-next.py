"""The origins replace a version's snapshot with a fresh one, as they do by themselves. A relay deletes the old snapshot within seconds, though it has
only part of the new one. If the origins go down then, no new subscriber can load. --bulk-budget only makes the download long enough to hit.
--control stops the origins once the relay has the new snapshot."""
import base64
import os
import time
from rig import CONTROL, must, noise, note, run, until


def test(lab):
    o = lab.origin("o")
    lab.up([o])
    lab.publish({f"u{i}": {"t": noise(50)} for i in range(1000)})
    r = lab.relay("r", "--bulk-budget", "1MB")
    lab.up([r])
    got = lambda: r.status().get("bulk_bytes_received", 0)
    must("first snapshot", lambda: got() > 30000)
    time.sleep(2)
    first = {p.name for p in (r.dir / "chunks").glob("*.chunks")}
    for n in range(5):
        head = lab.write(
            [
                {
                    "op": "put",
                    "key": f"k{n}-{i}",
                    "tags": {"t": {"base64": base64.b64encode(os.urandom(4096)).decode()}},
                }
                for i in range(2000)
            ]
        )
    must("start of a fresh snapshot", lambda: got() > 1e6 and r.status().get("position") == head, 120)
    if CONTROL:

        def settled():
            before = got()
            time.sleep(4)
            return got() == before

        must("whole snapshot", settled)
    o.kill()
    time.sleep(15)
    note(
        "the relay has fetched",
        got(),
        "bytes; the first snapshot is on its disk:",
        all((r.dir / "chunks" / p).exists() for p in first),
    )
    s = lab.subscriber("s", "--relay", r.url).start()
    served = until(lambda: s.read(["u1"]), 100)
    if not s.alive():
        raise RuntimeError("the subscriber exited")
    return bool(served), f"expected a new subscriber to load position {head} from the relay, got {s.brief()}"


run(test)
