#!/usr/bin/env python3
"""A table of about 5 MB is limited to 8 MB. One writer overwrites every row again and again, with values of the same length. Another adds
a few tiny rows meanwhile. None of them would take the table near its limit, so none may get `table_full`. --control: nothing is overwritten."""
import collections, threading, time
from pastlib import start
from rig import CONTROL, background, js, must, noise, note, put, run


def main():
    users = [f"user-{i}" for i in range(4000)]
    c = start({user: {"a": noise(user, 1000)} for user in users})
    size = lambda: js(c.cli("status", "--json", ok=False, quiet=True).stdout)["tables"][0]["size_bytes"]
    note("the size:", must("the size", size))
    c.cli("table", "limit", "default", "--max-size", "8MB")
    stop = threading.Event()

    def overwrite():
        seq = 1
        while not stop.is_set():
            seq += (
                c.send(
                    {
                        "writer": "etl",
                        "seq": seq,
                        "changes": [put(user, {"a": noise((user, seq), 1000)}) for user in users],
                    }
                )[0]
                == 200
            )

    if not CONTROL:
        background(overwrite)
    answers, seq, end = collections.Counter(), 1, time.monotonic() + 20
    while time.monotonic() < end and seq < 2000:
        code, out = c.send({"writer": "app", "seq": seq, "changes": [put(f"new-{seq}", {"a": "1"})]})
        answers[out.get("error", "saved")] += 1
        seq += code == 200
        time.sleep(0.005)
    stop.set()
    return (
        not answers["table_full"],
        f"expected no refusal below 8,000,000 bytes, got {dict(answers)} in a table that ends at {size():,}",
    )


run(main)
