"""A counted subscriber drops out of `check` for good when a relay starts under its name, and nothing says so.

Both are named after their host. The subscriber is then frozen. With --control the relay has another name."""
import signal
import time
from rig import CONTROL, must, note, run


def test(c):
    sub = c.subs[0]
    sub.name = "host-17"
    c.up({"k": {"a": "b"}})
    must("both subscribers to count", lambda: c.origins[0].json("/v1/fleet")["totals"]["subscribers"] == 2)
    relay = c.add("relay", "relay")
    relay.name = "relay-1" if CONTROL else "host-17"
    relay.start()
    must("the relay", lambda: relay.ready() or relay.p.poll() is not None)
    time.sleep(8)
    note("with both running:", *c.cli("check"), "| the subscriber's reason:", sub.json("/v1/status")["reason"])
    note("warnings in the logs:", [l for n in c.nodes for l in n.log.read_text().splitlines() if " WARN " in l])
    sub.p.send_signal(signal.SIGSTOP)
    time.sleep(15)
    code, line = c.cli("check")
    return code in (1, 2), "a warning 15 s after one of two subscribers froze", f"exit {code}: {line}"


run(test, subscribers=2)
