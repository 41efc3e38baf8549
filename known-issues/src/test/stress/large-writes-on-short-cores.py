#!/usr/bin/env python3
"""10,000 named writers with full histories, then 120 of them send writes of 100,000 increments for 45 s, while three
others send small writes, one to each origin. Large writes must get through, and small ones must not starve."""
import base64
import collections
import os
import time
import uuid

from stresslib import CONTROL, Cluster, Conn, bg, container, enc, note, now, run

WRITERS, WRITES = int(os.environ.get("WRITERS", 10_000)), 10 if CONTROL else 1000


def main():
    c = Cluster(relays=0, subs=0, origin_jvm=container("4g")).up(rows=None)

    def post(path, body):
        for attempt in range(60):
            code, out = c.origins[attempt % 3].call(path, body, t=20)
            if code == 200:
                return
            time.sleep(0.5)
        raise RuntimeError(f"{path}: {code} {out}")

    former = str(uuid.uuid4())
    for first in range(0, WRITERS, 100):
        writers = [
            {"name": f"w{i}", "seq": WRITES, "fingerprints": base64.b64encode(os.urandom(8 * WRITES)).decode()}
            for i in range(first, first + 100)
        ]
        post(
            "/v1/seed?id=x",
            enc({"log_id": former, "cursors": {"position": 0, "sources": [], "bookmarks": [], "writers": writers}}),
        )
    c.cli(
        "publish",
        c.file("rows.jsonl", ({"key": f"u{i}", "tags": {"a": "1"}} for i in range(1000))),
        "--at",
        0,
        "--id",
        "x",
    )
    post("/v1/seed/finish?id=x", b"")
    note("seeded")

    def each(k):
        conn = Conn(c.origins[k % 3])
        for i in range(200 + k, WRITERS, 16):
            while (
                conn.call(
                    "/v1/changes",
                    enc(
                        {
                            "writer": f"w{i}",
                            "seq": WRITES + 1,
                            "changes": [{"op": "put", "key": "k", "tags": {"a": "x"}}],
                        }
                    ),
                )[0]
                != 200
            ):
                time.sleep(0.2)

    [t.join() for t in [bg(each, k) for k in range(16)]]
    note("every writer wrote")
    changes = enc([{"op": "increment", "key": f"big{i}", "name": "n", "by": 1} for i in range(100_000)])
    end = now() + 45
    answers = collections.defaultdict(list)
    waits = []

    def ask(kind, conn, body):
        t = now()
        code, out = conn.call("/v1/changes", body, t=30)
        answers[kind, code, "" if code == 200 else out[:110]].append(now() - t)
        return code == 200

    def large(i):
        seq, at, conns = 1, i, [Conn(o) for o in c.origins]
        while now() < end:
            if ask("large", conns[at % 3], b'{"writer":"w%d","seq":%d,"changes":%s}' % (i, WRITES + seq, changes)):
                seq += 1
            else:
                at += 1
                time.sleep(1)

    def small(i):
        seq, conn, since = 1, Conn(c.origins[i]), now()
        while now() < end:
            if ask(
                "small",
                conn,
                enc(
                    {
                        "writer": f"w{150 + i}",
                        "seq": WRITES + seq,
                        "changes": [{"op": "increment", "key": f"s{i}", "name": "n", "by": 1}],
                    }
                ),
            ):
                seq += 1
                waits.append(now() - since)
                since = now() + 0.1
            time.sleep(0.1)
        waits.append(now() - since)

    [t.join() for t in [bg(large, k) for k in range(120)] + [bg(small, k) for k in range(3)]]
    for k, v in sorted(answers.items()):
        note(k, len(v), f"median {sorted(v)[len(v) // 2]:.2f} s, longest {max(v):.2f} s")
    leaders = sum(o.log.read_text().count("Leader ") for o in c.origins)
    saved, longest = len(answers["large", 200, ""]), max(max(v, default=0) for v in answers.values())
    return not c.died() and saved >= 10 and max(waits) < 5 and longest < 10, (
        f"expected 10 large writes saved, every small one within 5 s, and every answer within 10 s; got {saved} large, {len(waits) - 3} small "
        f"with a longest wait of {max(waits):.1f} s, a slowest answer of {longest:.1f} s, {leaders} lines on leaders {c.died()}"
    )


run(main)
