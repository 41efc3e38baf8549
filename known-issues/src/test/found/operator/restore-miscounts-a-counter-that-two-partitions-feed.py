"""Two partitions feed a counter with a ttl. After a restore both send their records again, with `made`, but the
second partition comes first. No saved change may be lost or applied twice, so the counter must end as it was.
The control sends them again in the order of the lost log."""

import time

from rig import CONTROL, Cluster, DIR, FILL, inc, put, run

TTL = 40


def scenario():
    c = Cluster("o", 1).wait()
    c.publish(FILL)
    sent = []

    def send(source, after, count, made):
        changes = [inc("cap", ttl=f"{TTL}s", made=made, offset=after + 1 + i) for i in range(count)]
        code, out = c.send({"source": source, "after": after, "through": after + count, "changes": changes})
        if code != 200:
            raise RuntimeError(out)

    def first(*record):
        sent.append(record)
        send(*record)

    for source in ("clicks-0", "clicks-1"):
        send(source, -1, 0, 0)
    c.write(put("first", {"a": "1"}))
    c.cli("backup", "--to", DIR / "backup")
    start = int(time.time())
    first("clicks-0", -1, 1, start)
    time.sleep(start + TTL - 4 - time.time())
    first("clicks-1", -1, 5, int(time.time()))
    time.sleep(start + TTL + 2 - time.time())
    first("clicks-0", 0, 1, int(time.time()))
    before = c.o.row("cap")
    c.o.wipe().start("--await-restore").wait()
    c.cli("restore", "--from", DIR / "backup")
    for record in sent if CONTROL else (sent[1], sent[0], sent[2]):
        send(*record)
    after = c.o.row("cap")
    if time.time() > start + 2 * TTL - 5:
        raise RuntimeError("the restore took longer than the window")
    return after == before, f"expected the counter to end as it was, {before}, got {after}"


run(scenario)
