"""A lone origin with a right clock is killed, and is down for a minute. An order to drop a table was offered a ticket of 15 s before that,
and a proxy delivers it once the origin is back. It must get 409 ticket_ended. The control has the origin paused instead."""
import signal
import time

from rig import CONTROL, Cluster, must, note, run


def scenario():
    c = Cluster(1).start()
    c.cli("table", "create", "caps", "--no-builds")
    c.write("w", {"op": "put", "key": "k", "tags": {"a": "1"}}, table="caps")
    order = c.o.get("/v1/tables/caps", method="DELETE")["url"].removeprefix(c.o.url)
    offered = time.monotonic()
    time.sleep(1)
    c.o.signal(signal.SIGSTOP) if CONTROL else c.o.kill()
    time.sleep(60)
    c.o.signal(signal.SIGCONT) if CONTROL else c.o.start()
    c.o.wait()
    c.write("w", {"op": "put", "key": "later", "tags": {"a": "2"}}, table="caps")
    code, said = must("an answer", lambda: (r := c.o.call(order, method="DELETE"))[0] in (200, 409) and r)
    age = time.monotonic() - offered
    note(code, said)
    time.sleep(1)
    read = c.o.read("k", "later", table="caps")
    return (
        code == 409,
        f"expected 409 for a ticket of 15 s after {age:.0f} s, got {code}, and the table reads {read.get('rows', read)}",
    )


run(scenario)
