#!/usr/bin/env python3
"""Serves a map of ids from four hosts of a quarter each, beside a quiet table, and checks every row.

    benchmarks/slices.py [--fleet-work FOLDER] ROWS [PERCENT]

Three origins and a relay publish it, and then a build of the PERCENT of rows that changed, 1 by default.
The map takes 2,000 changes a second throughout. The quiet table takes 20, each timed from when it was due
until all four hosts show it. It fails if an answer is wrong. Logs are left in out/slices.
"""

import argparse
import http.client
import json
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from refresh import ORIGINS, Fleet, call, retry

HOSTS = [f"quarter-{index}" for index in range(4)]
FILES = 64
QUIET_RATE = 20
# Multiplying by an odd number shuffles the rows' numbers into keys, and can be undone.
SHUFFLE = 0x9E3779B97F4A7C15
UNSHUFFLE = pow(SHUFFLE, -1, 1 << 64)
MASK = (1 << 64) - 1
SPAWN = multiprocessing.get_context("spawn")


def line(row: int, night: int) -> bytes:
    key = row * SHUFFLE & MASK
    return b'{"key":"%016x","tags":{"id":"u%015x"}}\n' % (key, (key * key >> 40) + night & MASK >> 4)


def write_part(folder: Path, rows: range, night: int, part: int) -> None:
    with (folder / f"part-{part}.jsonl").open("wb") as out:
        out.writelines(line(row, night) for row in rows[part::FILES])


def generate(folder: Path, rows: range, night: int) -> None:
    folder.mkdir(exist_ok=True)
    with ProcessPoolExecutor(max(1, len(os.sched_getaffinity(0)) // 2), SPAWN) as pool:
        list(pool.map(partial(write_part, folder, rows, night), range(FILES)))


def check_dump(every: int, address: str) -> tuple[int, int]:
    """Compares each of a host's ids with the builds. Returns how many it has, and the sum of their numbers."""
    connection = http.client.HTTPConnection(address)
    connection.request("GET", "/v1/dump")
    dump = connection.getresponse()
    dump.readline()
    count = total = 0
    while block := dump.read(1 << 20):
        for got in (block + dump.readline()).splitlines(keepends=True):
            if not got.startswith(b'{"key":"hot-'):
                row = int(got[8:24], 16) * UNSHUFFLE & MASK
                assert got == line(row, int(row % every == 0)), got
                count, total = count + 1, total + row
    return count, total


def watch_host(table: str, address: str, shown: list[float]) -> None:
    """Appends the time at which the host first shows each position of the table."""
    connection = http.client.HTTPConnection(address)
    while True:
        connection.request("POST", f"/v1/read?table={table}", b'{"keys":["k"]}', {"Content-Type": "application/json"})
        position = json.loads(connection.getresponse().read()).get("position", 0)
        shown.extend([time.monotonic()] * (position - len(shown)))
        time.sleep(0.002)


def time_changes(table: str, origin: str, hosts: list[str], out: Path) -> None:
    shown: dict[str, list[float]] = {host: [] for host in hosts}
    for host in hosts:
        threading.Thread(target=watch_host, args=(table, host, shown[host]), daemon=True).start()
    writer = threading.local()

    def time_change(due: float) -> None:
        writer.seq = getattr(writer, "seq", 0) + 1
        change = {"op": "increment", "key": "k", "name": "n", "by": 1}
        write = {"writer": threading.current_thread().name, "seq": writer.seq, "changes": [change]}
        position = json.loads(retry(f"http://{origin}/v1/changes?table={table}", write))["last"]
        while any(len(at) < position for at in shown.values()):
            time.sleep(0.05)
        os.write(times, f"{due} {max(at[position - 1] for at in shown.values()) - due}\n".encode())

    # Each thread is a writer of its own, so a change is sent when it is due, whatever became of those before it.
    times, start = os.open(out, os.O_WRONLY | os.O_CREAT | os.O_APPEND), time.monotonic()
    with ThreadPoolExecutor(400, "quiet") as pool:
        for number in range(1, sys.maxsize):
            time.sleep(max(0, start + number / QUIET_RATE - time.monotonic()))
            pool.submit(time_change, start + number / QUIET_RATE)


@contextmanager
def phase(name: str, fleet: Fleet, times: Path) -> Iterator[None]:
    start = time.monotonic()
    yield
    end = time.monotonic()
    for _ in range(600):
        samples = [[float(word) for word in text.split()] for text in times.read_text().splitlines()]
        dues = [due for due, _ in samples if due <= end]
        if dues and len(dues) > (end - min(dues)) * QUIET_RATE:
            break
        time.sleep(0.1)
    else:
        raise TimeoutError("the quiet table stands still")
    waits = sorted(1000 * wait for due, wait in samples if start <= due <= end) or [0]
    slow = [(due, wait) for due, wait in samples if start <= due <= end and wait > 0.05]
    print(
        f"{name}: {end - start:.1f} s. Timed changes: median {waits[len(waits) // 2]:.0f} ms,"
        f" worst {waits[-1]:.0f} ms, {sum(wait > 100 for wait in waits)} of {len(waits)} over 100 ms."
        f" Stalls behind those over 50 ms: {fleet.stalls.behind(slow) or 'none'}",
        flush=True,
    )


def print_costs(fleet: Fleet) -> None:
    for host in HOSTS:
        status = json.loads(retry(fleet.url(host) + "/v1/status"))
        disk = int(subprocess.check_output(["du", "-sb", fleet.others / host]).split()[0])
        print(
            f"  {host}: {status['rows']:,} rows, memory {status['memory_bytes'] / 1e6:.0f} MB,"
            f" disk {disk / 1e6:.0f} MB, downloaded {status['bulk_bytes_received'] / 1e6:.1f} MB"
        )
    relay = json.loads(retry(fleet.url("relay") + "/v1/status"))
    print(f"  the relay, which takes it whole, downloaded {relay['bulk_bytes_received'] / 1e6:.1f} MB", flush=True)


def status_of_read(url: str, key: str) -> int:
    try:
        call(url + "/v1/read", {"keys": [key]})
    except urllib.error.HTTPError as refusal:
        return refusal.code
    return 200


def start_fleet(fleet: Fleet) -> None:
    subprocess.run(["bin/tidemark", "--version"], check=True, capture_output=True)
    for origin in ORIGINS:
        fleet.start("origin", origin)
    fleet.start("relay", "relay")
    retry(fleet.url("relay") + "/readyz")
    fleet.run("table create quiet --no-builds")
    for index, host in enumerate(HOSTS):
        fleet.start("subscriber", host, f"--table=default:{index}/4", "--table=quiet")
    for host in HOSTS:
        retry(fleet.url(host) + "/readyz?table=quiet")


def run(fleet: Fleet, every: int, times: Path) -> None:
    first, night = fleet.work / "first", fleet.work / "night"
    generate(first, range(fleet.rows), 0)
    os.sync()
    threading.Thread(target=fleet.write, args=([f"hot-{n}" for n in range(1000)],), daemon=True).start()
    time.sleep(15)
    with phase("at rest", fleet, times):
        time.sleep(5)
    with phase("publish", fleet, times):
        fleet.run(f"publish {first} --at 0 --one-wave --wait")
        for name in fleet.names:
            retry(fleet.url(name) + "/readyz")
    print_costs(fleet)
    shutil.rmtree(first)

    fleet.run(f"cut --stamp {night}")
    generate(night, range(0, fleet.rows, every), 1)
    with phase("refresh", fleet, times):
        fleet.run(f"publish {night} --changed-only --one-wave --wait")
    print_costs(fleet)

    with phase("reading every row", fleet, times), ProcessPoolExecutor(len(HOSTS), SPAWN) as pool:
        counts, totals = zip(
            *pool.map(partial(check_dump, every), [fleet.address(host, 1) for host in HOSTS]), strict=True
        )
    assert (sum(counts), sum(totals)) == (fleet.rows, fleet.rows * (fleet.rows - 1) // 2), counts
    for key in map(str, range(100)):
        assert sorted(status_of_read(fleet.url(host), key) for host in HOSTS) == [200, 421, 421, 421], key
    fleet.run("check")
    print("Every row is right and on one host, the others say not_held, and check says OK.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rows", type=int)
    parser.add_argument("percent", type=float, nargs="?", default=1)
    parser.add_argument("--fleet-work", help="a folder for all but the origins' data, such as /dev/shm")
    options = parser.parse_args()
    every = round(100 / options.percent)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with (
        tempfile.TemporaryDirectory(prefix="slices-") as work,
        tempfile.TemporaryDirectory(prefix="slices-", dir=options.fleet_work) as others,
    ):
        fleet, times = Fleet(Path(work), options.rows, "", others=Path(others)), Path(work, "quiet.log")
        try:
            start_fleet(fleet)
            addresses = (fleet.address(ORIGINS[0], 1), [fleet.address(host, 1) for host in HOSTS])
            timer = SPAWN.Process(target=time_changes, args=("quiet", *addresses, times))
            timer.start()
            try:
                run(fleet, every, times)
            finally:
                timer.kill()
        finally:
            fleet.kill(list(fleet.processes))
            Path("out/slices").mkdir(parents=True, exist_ok=True)
            for log in Path(work).glob("*.log"):
                shutil.copy(log, "out/slices")


if __name__ == "__main__":
    main()
