"""R13, L4. No fault at all: a relay (sized as docs/operating.md says: 1 GB, so a heap of 512 MB) feeds 34 subscribers, and three writes of 16 MB
are saved one after another. The relay must survive, and the subscribers must get them. --control: the same bytes, in 300 writes."""
import os
import time
from lab import CONTROL, large_write, must, note, now, run

N = int(os.environ.get("SUBSCRIBERS", 34))


def test(lab):
    origin, relay = lab.origin("o1"), lab.relay("r1", heap=os.environ.get("HEAP", "512m"))
    lab.up([origin])
    lab.publish(1000)
    lab.up([relay])
    subs = [lab.subscriber(f"s{i}") for i in range(N)]
    for i in range(0, N, 10):
        lab.up(subs[i : i + 10])
    must("the relay to feed them all", lambda: relay.metric("children") == N)
    writes = [large_write(4000, 4000) for _ in range(3)]
    start = now()

    def save(i):
        for part in [writes[i][j : j + 40] for j in range(0, 4000, 40)] if CONTROL else [writes[i]]:
            lab.write(part, f"w{i}")

    for i in range(3):
        save(i)
    note("saved")
    peak, waiting = 0, subs
    while waiting and relay.alive() and now() < start + 90:
        peak = max(peak, relay.metric("heap_used_bytes") or 0)
        time.sleep(0.2)
        while waiting and (waiting[0].status().get("position") or 0) >= lab.head:
            waiting = waiting[1:]
    want = f"expected the relay to live and all {N} to get the writes; got "
    if not relay.alive():
        return (
            False,
            want
            + f"relay exit {relay.p.returncode} {now() - start:.0f} s after the first write: {relay.log.read_text().splitlines()[-1][:120]}",
        )
    if not origin.alive():
        return False, want + f"origin exit {origin.p.returncode}: {origin.log.read_text().splitlines()[-1][:120]}"
    return (
        not waiting,
        want
        + f"a live relay (heap up to {peak / 1e6:.0f} MB), and {'not ' if waiting else ''}all level after {now() - start:.0f} s",
    )


run(test)
