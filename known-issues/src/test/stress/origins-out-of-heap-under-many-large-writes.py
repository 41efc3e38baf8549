"""Many HTTP writers each send legal writes (100,000 small changes) to origins with the default heap of a 4 GiB
container, one write at a time, and retry as docs/writing.md says. The origins must refuse what they cannot take,
and live. --control: four writers send the same writes."""
import collections
import os
import threading
import time
from stresslib import CONTROL, Cluster, Conn, bg, container, enc, js, note, now, run, until

WRITERS = 4 if CONTROL else int(os.environ.get("WRITERS", 120))
SECONDS = 30 if CONTROL else 100


def main():
    c = Cluster(relays=0, subs=0, origin_jvm=container(os.environ.get("ORIGIN_RAM", "4g"))).up()
    changes = enc([{"op": "increment", "key": f"u{i}", "name": "n", "by": 1} for i in range(100_000)])
    answers, end, stop = collections.Counter(), now() + SECONDS, threading.Event()

    def writer(i):
        seq, at, conns = 1, i, [Conn(o) for o in c.origins]
        while not stop.is_set():
            code, out = conns[at % 3].call(
                "/v1/changes", b'{"writer":"w%d","seq":%d,"changes":%s}' % (i, seq, changes), t=30
            )
            answers[f"{code} {js(out).get('error', '')}".strip()] += 1
            if code == 200:
                seq += 1
            else:
                at += 1
                time.sleep(1)

    for i in range(WRITERS):
        bg(writer, i)
    while now() < end and not c.died():
        time.sleep(1)
    stop.set()
    note("answers (0 is none):", dict(answers))
    probe = enc({"writer": "after", "seq": 1, "changes": [{"op": "put", "key": "k", "tags": {}}]})
    saved = until(lambda: c.died() or any(o.call("/v1/changes", probe)[0] == 200 for o in c.origins), 60)
    died = c.died()
    return not died and saved, (
        f"expected 429 or 503 under {WRITERS} writers, and three living origins; got "
        + ("; ".join(died) or ("three living origins" if saved else "no saved write 60 s after the load"))
    )


run(main)
