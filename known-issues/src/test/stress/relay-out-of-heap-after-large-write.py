"""Subscribers of one relay (the documented 1 GB, default heap) are paused for a few seconds, while three legal writes
of 15 MB are saved. They then fetch what they missed. The relay must live, and they must catch up.
--control: the same changes, saved in writes of 150 kB."""
import base64
import itertools
import os
import signal
import time
from stresslib import CONTROL, Cluster, container, enc, must, note, run, until

SUBSCRIBERS = int(os.environ.get("SUBSCRIBERS", 40))
SMALL = (
    "-XX:TieredStopAtLevel=1 -XX:CICompilerCount=1 -Xms32m -XX:-AlwaysPreTouch -Xmx512m"  # only spares the test machine
)


def main():
    c = Cluster(
        origins=1, relays=1, subs=SUBSCRIBERS, relay_jvm=container(os.environ.get("RELAY_RAM", "1g")), sub_jvm=SMALL
    )
    subs, c.subs = c.subs, []
    c.up()
    relay = c.relays[0]
    c.subs = subs
    for s in subs:
        s.start()
    must("the subscribers", lambda: relay.status().get("children") == len(subs) and all(s.ready() for s in subs), 100)
    if not os.environ.get("NO_PAUSE"):
        for s in subs:
            s.p.send_signal(signal.SIGSTOP)
    changes = [
        {"op": "put", "key": f"u{i % 1000}", "tags": {"a": {"base64": base64.b64encode(os.urandom(5000)).decode()}}}
        for i in range(9000)
    ]
    size, seq = 30 if CONTROL else 3000, itertools.count(1)
    for at in range(0, len(changes), size):
        body = enc({"writer": "w", "seq": next(seq), "changes": changes[at : at + size]})
        must("a write", lambda: c.origins[0].call("/v1/changes", body, t=20)[0] == 200)
    time.sleep(3)
    note("saved")
    for s in subs:
        s.p.send_signal(signal.SIGCONT)
    level = lambda: sum(s.status().get("position") == len(changes) for s in subs)
    until(lambda: c.died() or level() == len(subs), 90, 1)
    died, n = c.died(), level()
    return (
        not died and n == len(subs),
        f"expected a living relay and {len(subs)} subscribers level; got {'; '.join(died) or 'a living relay'}, and {n} level",
    )


run(main)
