"""With group.protocol=consumer, five connectors are started together, as in a deploy, with no fault. One exits with
"IllegalStateException: No current assignment for partition". A race, so it is tried for SECONDS (150). --control uses the classic protocol."""
import random
import sys
import time

from kafkalib import CONTROL, Kafka, main, must, now

SECS = int(next((a for a in sys.argv[1:] if a.isdigit()), 150))


def scenario(s):
    s.up(1)
    k = Kafka(
        s,
        1,
        group_consumer_heartbeat_interval_ms=200,
        group_consumer_min_heartbeat_interval_ms=200,
        group_consumer_assignment_interval_ms=0,
    )
    k("create tags " + ";".join("1" * 12))
    (s.dir / "p").write_text("" if CONTROL else "group.protocol=consumer\n")
    end = now() + SECS
    rounds = 0
    while now() < end:
        rounds += 1
        ps = {}
        for i in range(5):
            ps[f"c{rounds}-{i}"] = s.tool(f"c{rounds}-{i}", *k.words("tags", "--config", s.dir / "p"))
            time.sleep(random.random() * 0.3)
        must("all to join", lambda: all("Now reading" in s.said(n) or p.poll() is not None for n, p in ps.items()))
        time.sleep(1.5)
        for n, p in ps.items():
            if p.poll() is not None:
                return False, f"a connector exited with {p.poll()} in round {rounds}: " + s.said(n).splitlines()[-1]
        for p in ps.values():
            p.terminate()
        for p in ps.values():
            p.wait()
    return True, f"{rounds} rounds"


main(scenario)
