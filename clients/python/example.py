"""Prints a row: python3 example.py /dev/shm/tidemark users user-17"""

import sys

import tidemark

if len(sys.argv) != 4:
    sys.exit("usage: example.py FOLDER TABLE KEY")
folder, table_name, key = sys.argv[1:]
with tidemark.attach(folder, table=table_name) as table, table.view() as view:
    row = view.get(key)
    staleness = view.staleness_ms

if staleness is None or staleness > 5000:
    print("may be stale")
if row is None:
    print("no row")
else:
    for name, value in row.items():
        print((name + b"=" + value).decode(errors="backslashreplace"))
