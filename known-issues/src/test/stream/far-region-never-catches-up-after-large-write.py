"""B9, R6. A far region (three relays, two subscribers) is behind a link of 20 Mbit/s. The link is cut for 10 s, and one write of 16 MB is saved
meanwhile. The link carries that in 7 s, so the subscribers must catch up once it is back. As root: it uses network namespaces and tc.
--control: the same link, cut and bytes, in 100 writes. MBIT and ROWS (of 4,000 bytes) change the sizes."""
import json
import os
import subprocess
import time
from lab import CONTROL, HOME, large_write, note, now, private_network, run, sh, until

private_network()
MBIT, ROWS, WAIT = int(os.environ.get("MBIT", 20)), int(os.environ.get("ROWS", 4000)), int(os.environ.get("WAIT", 100))


def test(lab):
    origins, far = [lab.origin(f"o{i}") for i in range(3)], lab.site(1)
    sh("tc", "qdisc", "add", "dev", "v1", "root", "tbf", "rate", f"{MBIT}mbit", "burst", "128kb", "latency", "50ms")
    lab.up(origins)
    lab.publish(1000)
    relays = [lab.relay("home")] + [far(lab.relay(f"far{i}", "--region", "far")) for i in range(3)]
    lab.up(relays)
    subs = [far(lab.subscriber(f"s{i}", "--region", "far")) for i in range(2)]
    lab.up(subs)
    lab.trickle()
    changes = large_write(ROWS, 4000)
    time.sleep(4)
    sent = lambda: json.loads(subprocess.check_output(["ip", "-j", "-s", "link", "show", "v1"]))[0]["stats64"]["tx"][
        "bytes"
    ]
    note("cut")
    sh("ip", "rule", "add", "iif", "v1", "blackhole")
    sh("ip", "rule", "add", "to", "10.203.1.2", "blackhole")
    time.sleep(6)
    for part in [changes[i : i + 40] for i in range(0, ROWS, 40)] if CONTROL else [changes]:
        lab.write(part)
    time.sleep(3)
    head, before = lab.head, sent()
    note("heal")
    sh("ip", "rule", "del", "iif", "v1", "blackhole")
    sh("ip", "rule", "del", "to", "10.203.1.2", "blackhole")
    healed, level = now(), lambda: all((s.status().get("position") or 0) >= head for s in subs)
    while not (ok := until(level, 10)) and now() < healed + WAIT - 5:
        note(
            f"{(sent() - before) / 1e6:.0f} MB crossed;",
            [s.brief() for s in subs],
            [r.status().get("state") for r in relays],
        )
    return bool(ok), (
        f"expected the far subscribers to catch up on {ROWS * 4 // 1000} MB over {MBIT} Mbit/s; got: {'they did after' if ok else 'still at the same position after'} "
        f"{now() - healed:.0f} s, and {(sent() - before) / 1e6:.0f} MB crossed the link"
    )


run(test, host=HOME)
