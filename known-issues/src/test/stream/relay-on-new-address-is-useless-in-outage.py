"""A relay with no --listen takes any free port. If it restarts while every origin is down, the catalog that it hands out still has its old port,
so a new subscriber that is given this very relay never loads. --control gives the relay a fixed port."""
import time
from rig import CONTROL, must, noise, run, until


def test(lab):
    o = lab.origin("o")
    lab.up([o])
    lab.publish({f"u{i}": {"t": noise(50)} for i in range(1000)})
    r = lab.relay("r")
    r.listen = CONTROL
    lab.up([r])
    head = lab.write([{"op": "put", "key": "k", "tags": {"v": "1"}}])
    must(
        "relay with the table", lambda: r.status().get("position") == head and r.status()["bulk_bytes_received"] > 30000
    )
    time.sleep(5)
    o.kill()
    time.sleep(2)
    r.term()
    lab.up([r])
    s = lab.subscriber("s", "--relay", r.url).start()
    served = until(lambda: s.read(["k"]), 90)
    if not s.alive() or r.status().get("position") != head:
        raise RuntimeError("the subscriber exited, or the relay lost its log")
    return (
        bool(served),
        f"expected a new subscriber to load from the restarted relay in about 30 s, got {served or s.brief()}",
    )


run(test)
