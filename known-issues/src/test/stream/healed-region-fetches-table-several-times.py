"""A region with four relays and six subscribers is cut off for 45 s, and a version is published meanwhile. The origins take its silent relays
out of the catalog. When the cut heals, that catalog arrives first, so the region's nodes each fetch from the origins' region.
--control makes the cut 15 s, too short for that. Needs root, ip, tc and nft."""
import time
from pathlib import Path
from rig import CONTROL, must, noise, note, now, private_network, run

private_network()


def test(lab):
    o = lab.origin("o", "--region", "home")
    home = [lab.relay(f"h{i}", "--region", "home") for i in range(2)]
    far = [lab.relay(f"f{i}", "--region", "far") for i in range(4)]
    subs = [lab.subscriber(f"s{i}", "--region", "far") for i in range(6)]
    lab.site(o, *home)
    lab.site(*far, *subs)
    rows = lambda: {f"u{i}": {"t": noise(1000)} for i in range(30000)}
    lab.up([o])
    lab.publish({"a": {"b": "c"}})
    lab.up(home + far)
    time.sleep(3)
    lab.up(subs)
    lab.trickle()
    crossed = lambda: int(Path("/sys/class/net/v3/statistics/tx_bytes").read_text())
    fetched = lambda: home[0].status()["bulk_bytes_received"]
    copies = []
    for version in (2, 3, 4):
        size = fetched()
        far[0].drop("input", f"ip saddr {o.host}")
        cut = now()
        lab.publish(rows())
        time.sleep(max(3, cut + (15 if CONTROL else 45) - now()))
        size, before = fetched() - size, crossed()
        far[0].heal()
        must("new version", lambda: all(s.status().get("version") == version for s in subs))
        time.sleep(3)
        copies.append(round((crossed() - before) / size, 1))
        note(copies, o.status().get("bulk_bytes_sent_by_role"), [r.status().get("bulk_bytes_sent") for r in home])
    return sorted(copies)[1] < 1.8, f"expected each version to cross into the region about once, got {copies} times"


run(test)
