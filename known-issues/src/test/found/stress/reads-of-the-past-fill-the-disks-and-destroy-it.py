"""Three origins' disks are two thirds full, mostly of today's log, and well above their reserve. Two operators, who list the origins in another order, run `export --at-time`.
A read may be refused for want of room, as a publish is. It must not take the disks below their reserve, stop writes, or cost the past that it reads.
The control asks for one key's history instead. It needs root, to mount small disks. With ORIGINS=1 READS=1 one export meets a lone origin."""

import itertools
import os
import re
import shutil
import time

from strain import (
    CONTROL,
    CORES,
    Cluster,
    DIR,
    Load,
    TM,
    js,
    note,
    now,
    own_mounts,
    run,
    setting,
    size_of,
    small_disk,
    spawn,
    until,
)

own_mounts()
ORIGINS, READS, DISK_MB, RESERVE_MB = setting("ORIGINS", 3), setting("READS", 2), 900, 128


def scenario():
    c = Cluster([CORES] * ORIGINS, "--disk-reserve", f"{RESERVE_MB}MiB", home=DIR, start=False)
    for o in c.origins:
        small_disk(o.dir, DISK_MB)
        o.start()
    c.wait()
    free = lambda: [shutil.disk_usage(o.dir).free >> 20 for o in c.origins]
    c.publish(((f"k{i}", {"v": "1"}) for i in range(2000)), "--wait")
    c.create("other")
    numbers = itertools.count(1)

    def fill(to_mb):
        while min(free()) > to_mb:
            c.write(
                [{"op": "set_tags", "key": f"k{i}", "tags": {"p": os.urandom(500).hex()}} for i in range(2000)],
                writer="feed",
                seq=next(numbers),
            )

    fill(DISK_MB / 3 + 80)
    time.sleep(1.1)
    then, position, row = int(time.time()), c.head(), c.o.read("k1")[0]
    time.sleep(1.1)
    fill(DISK_MB / 3)
    # As in a real day, the live version has a fresher snapshot than the time that is asked for.
    until(
        lambda: any(
            int(x) > position for o in c.origins for x in re.findall(r"fresh snapshot at position (\d+)", o.p.said())
        ),
        45,
    )
    was = lambda: js(c.o.call(f"/v1/history/read?at_time={then}", {"keys": ["k1"]}, t=60)[1])
    if was().get("tags") != row:
        raise RuntimeError("the past cannot be read to begin with")
    load = Load(c, ["other"], 200)
    time.sleep(3)
    note("free MB:", free(), "beside a log of", size_of(c.o.dir / "log") >> 20)
    began, least = now(), free()
    asking = []
    for i in range(READS):
        read = ["history", "k1"] if CONTROL else ["export", "--at-time", then, "-o", DIR / f"then{i}.jsonl"]
        asking.append(
            spawn(f"read{i}", [TM, *read, "--origin", ",".join(o.url for o in c.origins[i:] + c.origins[:i])])
        )
    while (any(p.poll() is None for p in asking) or now() < began + 8) and now() < began + 60:
        least = list(map(min, least, free()))
        time.sleep(0.02)
    for p in asking:
        note("exit", p.poll(), p.said()[-300:])
    time.sleep(3)
    totals, after = load.stop(), was()
    kept, worst, wrong = after.get("tags") == row, load.worst(began), load.wrong_sums(c.o, totals)
    note("free MB afterwards:", free())
    return kept and min(least) >= RESERVE_MB and not wrong, (
        f"expected the past to stay and the disks to keep their reserve of {RESERVE_MB} MB, got {'the past kept' if kept else repr(after.get('message'))}, "
        f"as little as {least} MB free, a write that waited {worst:.1f} s, and {wrong or 'no'} wrong sums"
    )


run(scenario)
