"""Two relays hold a table. Every origin goes down, one relay starts again on an empty disk, and once that is ready the other is lost."""
import time
from rig import must, noise, note, until


def replace_relay(lab, table, emptied):
    o = lab.origin("o")
    lab.up([o])
    if table != "default":
        lab.create(table, builds=True)
    lab.publish({f"u{i}": {"t": noise(50)} for i in range(1000)}, table)
    relays = {name: lab.relay(name) for name in ("r1", "r2")}
    urls = ",".join(r.url for r in relays.values())
    for r in relays.values():
        r.args += ["--relay", urls]
    a = relays.pop(emptied)
    (b,) = relays.values()
    lab.up([a, b])
    head = lab.write([{"op": "put", "key": "k", "tags": {"v": "1"}}], table)
    holds = lambda r: r.status(table).get("position") == head and r.status(table).get("bulk_bytes_received", 0) > 30000
    must("relays with the table", lambda: holds(a) and holds(b))
    time.sleep(5)
    o.kill()
    time.sleep(2)
    a.kill()
    a.wipe()
    a.start()
    until(lambda: holds(a), 60)
    if not a.alive():
        raise RuntimeError("the relay exited")
    note("the emptied relay: ready", a.ready(), "with the tables", list(a.status().get("tables", {})), a.brief(table))
    position = a.status(table).get("position")
    if a.ready():
        time.sleep(5)
        b.kill()
    s = lab.subscriber("s", "--table", table, "--relay", urls).start()
    served = (until(lambda: s.read(["k"], table), 60) or {}).get("position")
    note("a new subscriber:", s.brief(table))
    return (
        position == head == served,
        f"expected the emptied relay and a new subscriber to have {table} at position {head}, got {position} and {served}",
    )
