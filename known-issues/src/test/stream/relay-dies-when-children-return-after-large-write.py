"""R13, L4. A rack of 40 subscribers loses its network for 10 s, and one write of 16 MB is saved meanwhile. When they return, their relay
(sized as docs/operating.md says: 1 GB, so a heap of 512 MB) must survive, and they must catch up. As root: it uses network namespaces.
--control: the same cut and the same bytes, in 100 writes."""
import os
import time
from lab import CONTROL, HOME, large_write, must, note, now, private_network, run, sh

private_network()
N = int(os.environ.get("SUBSCRIBERS", 40))


def test(lab):
    origin, relay, rack = lab.origin("o1"), lab.relay("r1", heap=os.environ.get("HEAP", "512m")), lab.site(1)
    lab.up([origin])
    lab.publish(1000)
    lab.up([relay])
    subs = [rack(lab.subscriber(f"s{i}")) for i in range(N)]
    for i in range(0, N, 10):
        lab.up(subs[i : i + 10])
    lab.trickle()
    must("the relay to feed them all", lambda: relay.metric("children") == N)
    changes = large_write(4000, 4000)
    time.sleep(2)
    note("cut")
    sh("ip", "rule", "add", "iif", "v1", "blackhole")
    sh("ip", "rule", "add", "to", "10.203.1.2", "blackhole")
    time.sleep(6)
    for part in [changes[i : i + 40] for i in range(0, 4000, 40)] if CONTROL else [changes]:
        lab.write(part)
    time.sleep(2)
    head = lab.head
    note("heal")
    sh("ip", "rule", "del", "iif", "v1", "blackhole")
    sh("ip", "rule", "del", "to", "10.203.1.2", "blackhole")
    healed, peak, waiting = now(), 0, subs
    while waiting and relay.alive() and now() < healed + 90:
        peak = max(peak, relay.metric("heap_used_bytes") or 0)
        time.sleep(0.2)
        while waiting and (waiting[0].status().get("position") or 0) >= head:
            waiting = waiting[1:]
    want = f"expected the relay to live and all {N} to catch up; got "
    if not relay.alive():
        return (
            False,
            want
            + f"relay exit {relay.p.returncode} {now() - healed:.0f} s after the cut healed: {relay.log.read_text().splitlines()[-1][:120]}",
        )
    if not origin.alive():
        return False, want + f"origin exit {origin.p.returncode}: {origin.log.read_text().splitlines()[-1][:120]}"
    return (
        not waiting,
        want
        + f"a live relay (heap up to {peak / 1e6:.0f} MB), and {'not ' if waiting else ''}all level after {now() - healed:.0f} s",
    )


run(test, host=HOME)
