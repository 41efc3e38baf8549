#!/usr/bin/env python3
"""Times one key's history over a long log, and reverts of a bad writer until a host serves them, on one origin.

Usage: benchmarks/undo.py [--rows N] [--changes N] [--ruined N] [--origin-cores N] [--turns N] [--keep FOLDER]
The table has the rig's rows of 1 KB. After each revert, a sample of the host's rows is compared with what they were.
"""

import argparse
import itertools
import json
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from long_log import GO, WRITE, Site, await_rest, fetch


def rows_of(keys: list[str]) -> Any:
    return json.load(fetch("host", "/v1/read", {"keys": keys[::200]}))["rows"]


def measure(site: Site, rows: int, changes: int, ruined: int, turns: int) -> None:
    table, bad = site.work / "table", site.work / "bad.jsonl"
    is_new = not table.exists()
    if is_new:
        subprocess.run(f"bin/rig table {table} --rows {rows}".split(), check=True)
    lines = itertools.chain.from_iterable(part.open() for part in sorted(table.glob("*.jsonl")))
    keys = [json.loads(line)["key"] for line in itertools.islice(lines, ruined)]
    bad.write_text("".join(json.dumps({"op": "put", "key": key, "tags": {"junk": "1"}}) + "\n" for key in keys))
    site.start("origin")
    if is_new:
        site.timed("a first build", f"publish {table} --at 0 {GO}", 1)
        site.flood("rig", rows, 0, changes // WRITE)
    await_rest(site)
    for turn in range(3):
        site.timed("a key's history", f"history {keys[-1 - turn]}")
    site.timed("a key as it was", f"get {keys[-1]} --at-time {int(time.time()) - 2}")

    site.start("host")
    for _ in range(turns):
        before, since = rows_of(keys), int(time.time())
        site.run(f"write {bad} --name bad-{since} --again")
        site.timed(
            "a revert, until the host serves it", f"revert --writer bad-{since} --since {since} --one-wave --wait"
        )
        if rows_of(keys) != before:
            raise AssertionError("the host's rows are not as they were")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rows", type=int, default=10_000_000)
    parser.add_argument("--changes", type=int, default=2000 * 86_400)
    parser.add_argument("--ruined", type=int, default=200_000)
    parser.add_argument("--origin-cores", type=int, default=8, help="all else runs on the rest, if there are any")
    parser.add_argument("--turns", type=int, default=3, help="how many reverts")
    parser.add_argument("--keep", type=Path, help="a folder for the nodes; a later run restarts them from it")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    subprocess.run(["bin/rig", "--version"], check=True, capture_output=True)
    with tempfile.TemporaryDirectory(prefix="undo-") as work:
        folder = options.keep or Path(work)
        folder.mkdir(exist_ok=True)
        site = Site(folder, options.origin_cores)
        try:
            measure(site, options.rows, options.changes, options.ruined, options.turns)
        finally:
            for process in site.processes.values():
                process.kill()
                process.wait()


if __name__ == "__main__":
    main()
