"""Times "open a view, find a key, match 20 tags" on a 64th of the keys. benchmarks/attached.sh runs it."""

import random
import sys
import time

import tidemark

table = tidemark.attach(sys.argv[1])
with table.view() as view:
    nothing = tidemark.Matcher([])
    keys = [key for shard in range(0, tidemark.SHARDS, 64) for key, _ in view.scan(shard, nothing)]
    random.Random(1).shuffle(keys)
    matcher = tidemark.Matcher(list(dict.fromkeys([b"seen", b"clicks", *(view.get(keys[0]) or [])]))[:20])

for batch in (1, 16):
    began = time.monotonic()
    for at in range(0, len(keys), batch):
        with table.view() as view:
            row = view.get(keys[at], matcher) if batch == 1 else view.get_all(keys[at : at + batch], matcher)[0]
        if row is None or len(row) < 2:
            sys.exit("a row lacks its counters")
    print(f"python_by_{batch}_per_s={len(keys) / (time.monotonic() - began):.0f}", end=" ")
print()
