"""One origin is cut off from the other two while the relay is replaced. A subscriber that restarts and asks that origin takes its older catalog
as the tree, and stays on an origin after the cut has healed. --control makes no cut. Needs root, ip and nft."""
import time
from rig import CONTROL, must, note, private_network, run, until

private_network()


def test(lab):
    origins = [lab.site(lab.origin(f"o{i}")) for i in range(3)]
    lab.up(origins)
    lab.publish({"a": {"b": "c"}})
    old, new = lab.relay("old"), lab.relay("new")
    lab.up([old])
    subs = [lab.subscriber(f"s{i}") for i in range(12)]
    lab.up(subs)
    off = lambda: [(s.name, up) for s in subs if (up := s.status().get("upstream")) != "new"]
    lone = next(o for o in reversed(origins) if o.status().get("leader") not in (o.name, True))
    lab.trickle()
    if not CONTROL:
        lone.drop("input", *[f"ip saddr {o.host}" for o in origins if o is not lone])
    time.sleep(3)
    lab.up([new])
    time.sleep(2)
    old.term()
    must("subscribers on the new relay", lambda: not off())
    time.sleep(3)
    for s in subs:
        s.p.terminate()
    for s in subs:
        s.p.wait()
    lab.up(subs)
    lone.heal()
    until(lambda: not off(), 60, 1)
    if new.status().get("state") != "live":
        raise RuntimeError("the relay is not live")
    note(lab.cli("check"))
    return (
        not off(),
        f"expected all 12 subscribers on the healthy relay a minute after the cut, got these elsewhere: {off()}",
    )


run(test)
