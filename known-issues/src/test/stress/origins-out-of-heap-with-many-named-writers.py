"""10,000 named writers (the default cap) that have each made 1,000 writes (the number that is remembered), on origins
with the default heap of a 4 GiB container. To spare ten million writes, they come in by POST /v1/seed, as in a restore.
Then one writer saves 200 MB in writes of 500 kB. The origins must live, or refuse the writers clearly.
--control: the same writers, with 10 writes each."""
import base64
import os
import time
import uuid
from stresslib import CONTROL, Cluster, container, enc, note, run, until

WRITERS, WRITES = int(os.environ.get("WRITERS", 10_000)), 10 if CONTROL else 1000


def main():
    c = Cluster(relays=0, subs=0, origin_jvm=container(os.environ.get("ORIGIN_RAM", "4g"))).up(rows=None)

    def post(path, body):
        """Retries until the answer is definite, or an origin has died."""
        for attempt in range(60):
            code, out = c.origins[attempt % 3].call(path, body, t=20)
            if c.died() or code in (200, 400, 409, 413):
                return code, out
            time.sleep(0.5)
        raise RuntimeError(f"{path}: {code} {out}")

    def scenario():
        former = str(uuid.uuid4())
        for first in range(0, WRITERS, 100):
            writers = [
                {"name": f"w{i}", "seq": WRITES, "fingerprints": base64.b64encode(os.urandom(8 * WRITES)).decode()}
                for i in range(first, first + 100)
            ]
            code, out = post(
                "/v1/seed?id=x",
                enc({"log_id": former, "cursors": {"position": 0, "sources": [], "bookmarks": [], "writers": writers}}),
            )
            if c.died():
                return f"while seeding writer {first}"
            if code != 200:
                return f"a refusal at writer {first}: {out[:200]}"
            time.sleep(0.1)
        c.cli(
            "publish",
            c.file("rows.jsonl", ({"key": f"u{i}", "tags": {"a": "1"}} for i in range(1000))),
            "--at",
            0,
            "--id",
            "x",
        )
        post("/v1/seed/finish?id=x", b"")
        for n in range(400):
            if c.died():
                return f"after {n} later writes"
            changes = [{"op": "put", "key": f"u{i}", "tags": {"a": os.urandom(500).hex()}} for i in range(500)]
            code, out = post("/v1/changes", enc({"writer": "w1", "seq": WRITES + 1 + n, "changes": changes}))
            if code != 200 and not c.died():
                raise RuntimeError(f"a write: {code} {out}")
            time.sleep(0.05)
        return "after all 400 later writes"

    when = scenario()
    time.sleep(3)
    died = c.died()
    again = ""
    if died:
        note(died)
        for o in c.origins:
            if not o.dead():
                o.kill()
            o.start()
        until(c.died, 40)
        time.sleep(3)
        again = f"; restarted, {len(c.died())} died again within 40 s"
    return (
        not died,
        f"expected three living origins with {WRITERS} writers of {WRITES} writes; got {len(died)} dead {when}{again}"
        + (f" ({died[0]})" if died else ""),
    )


run(main)
