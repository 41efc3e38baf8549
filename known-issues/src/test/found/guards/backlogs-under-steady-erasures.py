"""Three origins. A feed that is behind sends 300 writes of 50 keys and a bad record each to each in turn, while four clerks erase other keys without pause,
and one key of each write just as it is sent. Every write must be saved within a few tries, and no erased key may keep a row. The control erases no other keys."""
import itertools
import random
import threading
import time

from rig import CONTROL, FILL, Cluster, background, js, note, put, run

WRITES, KEYS = 300, 50


def scenario():
    c = Cluster("o", 3).wait()
    c.publish(FILL)
    c.send({"source": "crm-0", "after": -1, "through": 0, "changes": []})
    for end in (0, 0, WRITES * KEYS):
        token = js(c.o.call("/v1/feeds/token", b"")[1])["token"]
        c.o.call("/v1/feeds/proof", {"feed": "crm", "token": token, "ends": {"crm-0": end}})
    time.sleep(3)
    done, others, codes = threading.Event(), itertools.count(), {}

    def erase(name, keys):
        for seq, key in enumerate(keys, 1):
            code, out = c.send({"writer": name, "seq": seq, "changes": [{"op": "erase", "key": key}]})
            if code != 200:
                raise RuntimeError(out)

    def endless():
        while not done.is_set():
            yield f"other{next(others)}"

    clerks = [background(erase, f"clerk{n}", endless()) for n in range(0 if CONTROL else 4)]
    for w in range(WRITES):
        after = w * KEYS
        body = {
            "source": "crm-0",
            "after": after,
            "through": after + KEYS,
            "changes": [put(f"u{after + i}", {"a": "old"}, offset=after + i) for i in range(1, KEYS)],
            "unusable": [{"offset": after + KEYS, "error": "bad", "message": "no", "value": "junk"}],
        }
        erasing = background(erase, f"aimed{w}", [f"u{after + 1}"])
        erasing.join(random.uniform(0, 0.004))
        for _ in range(5):
            code, out = c.origins[w % 3].call("/v1/changes", body)
            codes[code] = codes.get(code, 0) + 1
            if code != 429:
                break
        erasing.join()
        if code != 200:
            done.set()
            return False, f"expected write {w} to be saved, got {code} {out}"
    done.set()
    for clerk in clerks:
        clerk.join()
    note(codes, next(others), "other erasures")
    back = [w for w in range(WRITES) if c.o.row(f"u{w * KEYS + 1}")]
    lost = [w for w in range(WRITES) if not c.o.row(f"u{w * KEYS + 2}")]
    return not back and not lost, f"expected only the erased rows to be gone, got {len(back)} back and {len(lost)} lost"


run(scenario)
