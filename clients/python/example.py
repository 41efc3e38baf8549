"""Prints a row: python3 example.py /dev/shm/tidemark user-17"""

import sys

import tidemark

folder, key = sys.argv[1:]
with tidemark.attach(folder) as table, table.view() as view:
    row = view.get(key)
    staleness = view.staleness_ms

if staleness is None or staleness > 5000:
    print("may be stale")
if row is None:
    print("no row")
else:
    for name, value in row.items():
        print((name + b"=" + value).decode(errors="backslashreplace"))
