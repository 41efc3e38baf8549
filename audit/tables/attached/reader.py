"""For each line `TABLE MILLISECONDS KEY...`, opens a view, holds it that long, and prints what it shows as JSON."""

import json
import sys
import time
from functools import cache

import tidemark

attach = cache(tidemark.attach)
ERRORS = {
    tidemark.NotReadyError: "not_ready",
    tidemark.NotHeldError: "not_held",
    tidemark.ViewExpiredError: "expired",
    tidemark.DivergedError: "diverged",
}


def read(table: str, hold: str, *keys: str) -> dict[str, object]:
    with attach(sys.argv[1], table).view() as view:
        time.sleep(int(hold) / 1000)
        rows = {
            key: row and {name.decode(): [value.decode(), row.deadlines.get(name)] for name, value in row.items()}
            for key, row in zip(keys, view.get_all(keys), strict=True)
        }
        return {"rows": rows} | {name: getattr(view, name) for name in ("version", "position", "time", "staleness_ms")}


for line in sys.stdin:
    try:
        print(json.dumps(read(*line.split())), flush=True)
    except tidemark.Error as error:
        print(json.dumps({"error": ERRORS.get(type(error), repr(error))}), flush=True)
