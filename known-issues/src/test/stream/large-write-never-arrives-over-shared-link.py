"""B9, R6, L4. No fault at all: 16 subscribers share a link of 100 Mbit/s to three relays, and one write of 16 MB is saved. The link carries
all their copies in 21 s, so each must have the write in the end (100 s here). As root: it uses network namespaces and tc.
--control: the same link and bytes, in 100 writes."""
import json
import os
import subprocess
import time
from lab import CONTROL, HOME, large_write, note, now, private_network, run, sh, until

private_network()
N, MBIT, WAIT = int(os.environ.get("SUBSCRIBERS", 16)), int(os.environ.get("MBIT", 100)), 100


def test(lab):
    rack = lab.site(1)
    sh("tc", "qdisc", "add", "dev", "v1", "root", "tbf", "rate", f"{MBIT}mbit", "burst", "128kb", "latency", "50ms")
    lab.up([lab.origin(f"o{i}") for i in range(3)])
    lab.publish(1000)
    lab.up([lab.relay(f"r{i}") for i in range(3)])
    subs = [rack(lab.subscriber(f"s{i}")) for i in range(N)]
    lab.up(subs)
    lab.trickle()
    changes = large_write(4000, 4000)
    time.sleep(4)
    sent = lambda: json.loads(subprocess.check_output(["ip", "-j", "-s", "link", "show", "v1"]))[0]["stats64"]["tx"][
        "bytes"
    ]
    before, start = sent(), now()
    for part in [changes[i : i + 40] for i in range(0, 4000, 40)] if CONTROL else [changes]:
        lab.write(part)
    head, have = lab.head, set()

    def level():
        have.update(s for s in subs if s not in have and (s.status().get("position") or 0) >= head)
        return len(have) == N

    while not until(level, 10, 1) and now() < start + WAIT:
        note(f"{len(have)} of {N} have it; {(sent() - before) / 1e6:.0f} MB crossed")
    return len(have) == N, (
        f"expected all {N} subscribers to get the write ({N * 16} MB in all); got {len(have)} of {N} after {now() - start:.0f} s, "
        f"and {(sent() - before) / 1e6:.0f} MB crossed the link"
    )


run(test, host=HOME)
