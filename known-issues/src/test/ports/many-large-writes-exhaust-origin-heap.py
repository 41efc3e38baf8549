"""Many callers that send writes within the limits, and retry as told, end an origin with OutOfMemoryError.

120 writers each post 100,000 deletes (3 MB) to the leader, one write at a time, and wait a second after any
refusal. The origins have the heap of a 4 GB machine (HEAP=1g). With --control there are 4 writers."""
import collections
import http.client
import json
import os
import threading
import time
from rig import CONTROL, must, note, run

WRITERS, SECONDS = (4, 40) if CONTROL else (int(os.environ.get("WRITERS", 120)), 130)


def test(c):
    for o in c.origins:
        o.jvm = "-Xmx" + os.environ.get("HEAP", "1g")
    c.up({"k": {"a": "b"}})
    changes = (
        json.dumps([{"op": "delete", "key": f"u{i}"} for i in range(100000)], separators=(",", ":")).encode() + b"}"
    )
    answers, end = collections.Counter(), time.monotonic() + SECONDS
    dead = lambda: [o for o in c.origins if o.p.poll() is not None]
    target = [must("a leader", lambda: next((o for o in c.origins if o.json("/v1/status").get("leader")), None))]

    def write(name):
        seq = 1
        while time.monotonic() < end and not dead():
            head = b'{"writer":"%s","seq":%d,"changes":' % (name.encode(), seq)
            link = target[0].connect(t=30)
            try:
                link.request("POST", "/v1/changes", [head, changes], {"Content-Length": str(len(head) + len(changes))})
                answer = link.getresponse()
                word = json.loads(answer.read()).get("error", "saved")
            except (OSError, ValueError, http.client.HTTPException):
                word = "no answer"
            link.close()
            answers[word] += 1
            if word == "saved":
                seq += 1
            else:
                time.sleep(1)

    for i in range(WRITERS):
        threading.Thread(target=write, args=(f"w{i}",), daemon=True).start()
    while time.monotonic() < end and not dead():
        time.sleep(5)
        target[0] = next((o for o in c.origins if o.json("/v1/status", t=1).get("leader")), target[0])
        note(target[0].name, dict(answers))
    ends = [f"{o.name} exited with {o.p.returncode}: {o.log.read_text().splitlines()[-1]}" for o in dead()]
    return (
        not ends,
        "every write saved or refused, and every origin running",
        f"{ends or 'no exit'}, after {dict(answers)}",
    )


run(test, origins=3, subscribers=0)
