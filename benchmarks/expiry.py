#!/usr/bin/env python3
"""Lets half of a table's tags expire in one second, and measures the stream, freshness and reads around it.

    benchmarks/expiry.py ROWS [SECONDS]

Each row has 20 segments, of which 10 expire SECONDS after the start, 100 by default. Three origins and a relay feed two hosts.
The table takes 20 changes a second, each timed until both show it. One host is asked for 16 random rows every 2 ms.
"""

import http.client
import json
import random
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from refresh import ORIGINS, Fleet, retry
from slices import SPAWN, phase, time_changes

HOSTS = ["bidder-0", "bidder-1"]
PHASE_SECONDS = 20


def generate(file: Path, rows: int, deadline: int) -> None:
    draw = random.Random(1)
    with file.open("w") as out:
        for row in range(rows):
            names = draw.sample(range(5000), 20)
            tags = ",".join(f'"s{name}":"{deadline + i % 2 * (86400 + name)}"' for i, name in enumerate(names))
            out.write(f'{{"key":"u{row}","tags":{{{tags}}}}}\n')


def stream_bytes(fleet: Fleet) -> float:
    """What the relay has sent to a host, by the kernel's count."""
    sockets = subprocess.check_output(["ss", "-tinH", "src", fleet.address("relay")], text=True)
    return sum(map(int, re.findall(r"bytes_sent:(\d+)", sockets))) / len(HOSTS)


def read_until(fleet: Fleet, end: float, deadline: int) -> list[float]:
    """Checks each answer, and returns how long they took, in order of that."""
    connection, took = http.client.HTTPConnection(fleet.address(HOSTS[0], 1)), []
    while time.time() < end:
        body = json.dumps({"keys": [f"u{random.randrange(fleet.rows)}" for _ in range(16)], "expires": True})
        start = time.monotonic()
        connection.request("POST", "/v1/read", body.encode(), {"Content-Type": "application/json"})
        text = connection.getresponse().read()
        took.append(1000 * (time.monotonic() - start))
        answer = json.loads(text)
        assert {len(row) for row in answer["rows"]} == {20 if answer["time"] < deadline else 10}, answer
        time.sleep(0.002)
    return sorted(took)


def measure(fleet: Fleet, deadline: int, times: Path) -> None:
    first = deadline - PHASE_SECONDS - 1
    assert time.time() < first - 5, "the table took too long to load: give more seconds"
    read_until(fleet, first, deadline)
    for name in ["before", "at the deadline", "while sweeping"]:
        sent, start = stream_bytes(fleet), time.time()
        with phase(name, fleet, times):
            took = read_until(fleet, start + PHASE_SECONDS, deadline)
        rate = (stream_bytes(fleet) - sent) / (time.time() - start)
        status = json.loads(retry(fleet.url(HOSTS[0]) + "/v1/status"))
        print(
            f"  stream {rate:.0f} B/s; reads: median {took[len(took) // 2]:.2f} ms,"
            f" p99 {took[len(took) * 99 // 100]:.2f} ms, worst {took[-1]:.1f} ms;"
            f" rows {status['row_bytes'] / 1e6:.1f} MB",
            flush=True,
        )
    fleet.run("check")


def main() -> None:
    subprocess.run(["bin/tidemark", "--version"], check=True, capture_output=True)
    deadline = int(time.time()) + (int(sys.argv[2]) if len(sys.argv) > 2 else 100)
    with tempfile.TemporaryDirectory(prefix="expiry-") as work:
        fleet, table, times = Fleet(Path(work), int(sys.argv[1]), ""), Path(work, "t.jsonl"), Path(work, "times")
        try:
            for origin in ORIGINS:
                fleet.start("origin", origin)
            fleet.start("relay", "relay")
            generate(table, fleet.rows, deadline)
            retry(fleet.url("relay") + "/readyz")
            for host in HOSTS:
                fleet.start("subscriber", host)
            fleet.run(f"publish {table} --at 0 --values-are-deadlines --one-wave --wait")
            addresses = (fleet.address(ORIGINS[0], 1), [fleet.address(host, 1) for host in HOSTS])
            timer = SPAWN.Process(target=time_changes, args=("default", *addresses, times))
            timer.start()
            try:
                measure(fleet, deadline, times)
            finally:
                timer.kill()
        finally:
            fleet.kill(list(fleet.processes))


if __name__ == "__main__":
    main()
