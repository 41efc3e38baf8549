"""The only relay dies. The origin's link has room for 22 of the 70 subscribers, which cannot reach each other.
Those that wait in line are told to jump, and fetch every change from the origin as history, past its limit. So the link stays full, and the
subscribers that it feeds go stale too. --control lets subscribers reach each other. Needs root, ip, tc, nft and 8 GB."""
import base64
import os
import time
from rig import CONTROL, LIGHT, bg, must, note, now, private_network, run, sh

private_network()
SMALL = (
    LIGHT
    + " -XX:ActiveProcessorCount=1 -Xms16m -Xmn4m -Xmx128m -XX:+UseSerialGC -XX:-AlwaysPreTouch -XX:-UseTransparentHugePages"
)


def test(lab):
    o = lab.site(lab.origin("o"))
    lab.up([o])
    lab.publish({"a": {"b": "c"}})
    r = lab.relay("r")
    lab.up([r])
    subs = [lab.subscriber(f"s{i}") for i in range(70)]
    lab.site(*subs)
    for s in subs:
        s.jvm = SMALL
    for i in range(0, 70, 10):
        lab.up(subs[i : i + 10])
    if not CONTROL:
        subs[0].drop("input", "iif lo")
    sh(*o.prefix, *"ip route replace 10.203.0.0/24 dev eth0 congctl cubic".split())  # Linux's usual one
    took = []

    def writer(who):  # four of these make 2,000 changes/s of 100 bytes
        due = now()
        while not lab.stopped:
            changes = [
                {"op": "put", "key": f"k{i}", "tags": {"t": {"base64": base64.b64encode(os.urandom(100)).decode()}}}
                for i in range(100)
            ]
            try:
                began = now()
                lab.write(changes, who=who)
                took.append(now() - began)
            except RuntimeError:
                return
            due += 0.2
            time.sleep(max(0, due - now()))

    for i in range(4):
        bg(writer, f"w{i}")
        time.sleep(0.05)
    must("subscribers on the relay", lambda: o.status().get("children") == 1)
    time.sleep(3)
    o.limit("42mbit")  # one copy of the stream takes 1.9

    def look():
        del took[:]
        time.sleep(10)
        times = sorted(took) or [10]
        state = o.status()
        ages = sorted(s.status().get("staleness_ms") or 1e9 for s in subs)
        current = sum(age < 5000 for age in ages)
        note(
            f"fed {state.get('children')}, in line {state.get('waiting_children')}, within 5 s {current}, staleness {ages[0]} to {ages[-1]} ms, "
            f"median write {times[len(times) // 2] * 1000:.0f} ms, slowest {times[-1] * 1000:.0f} ms"
        )
        return current

    if not any(look() == 70 for _ in range(6)):
        raise RuntimeError("subscribers were stale before the fault")
    r.kill()
    current = max([look() for _ in range(6)][-3:])
    return (
        current >= 12,
        f"expected the 16 or more subscribers that the origin feeds to stay within 5 s, got at most {current} of 70 in the last 30 s",
    )


run(test)
