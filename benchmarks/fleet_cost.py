#!/usr/bin/env python3
"""Measures what a fleet of hosts with ten tables each costs three origins, with TLS and no fault.

    benchmarks/fleet_cost.py [--hosts N] [--relays N] [--warm-up SECONDS] [--seconds SECONDS] [--profile FOLDER] [--nodes CHECKOUT]
The origins and relays are real, and one program stands for the hosts. The cost is the processor time with the hosts, less that
before they came, and leaves out the compilers. It fails unless every origin has every host live in every table, and then counts
the one that falls silent. See journal/cost-of-a-fleet.md.
"""

import argparse
import json
import os
import subprocess
import time
from pathlib import Path

from harder_host import FIRST_PORT, ORIGINS, PORTS, TABLES, URLS, Fleet, line_of, run, start_cluster
from processor import Threads

SOURCES = "src/main/java/io/tidemark/fleetcost"


def watch(fleet: Fleet, phase: str, seconds: int) -> list[float]:
    """Each origin's percent of a core."""
    threads, began = Threads([fleet.processes[name].pid for name in ORIGINS]), time.monotonic()
    rates = fleet.rates([*ORIGINS, "relay-0"], seconds)
    scale = (time.monotonic() - began) * len(ORIGINS) * 1e7
    print(f"{phase}:", *(f"{100 * rates[name][0]:.0f}%" for name in ORIGINS), end="; Mbit/s in: ")
    print(*(f"{rates[name][1] / 125_000:.0f}" for name in ORIGINS), f"; a relay: {100 * rates['relay-0'][0]:.0f}%")
    print("  ", *(f"{kind} {nanos / scale:.1f}," for kind, nanos in threads.read().most_common(7)), flush=True)
    return [100 * rates[name][0] for name in ORIGINS]


def require_states(fleet: Fleet, live: int, silent: int) -> None:
    for origin in ORIGINS:
        for table in TABLES:
            states = fleet.get(origin, f"/v1/fleet?table={table}&worst=1")["totals"]["states"]
            assert (states["live"], states["silent"]) == (live, silent), (origin, table, json.dumps(states))


def measure(fleet: Fleet, flags: argparse.Namespace) -> None:
    fleet.checkout = flags.nodes
    start_cluster(fleet)
    for i in range(flags.relays):
        PORTS[f"relay-{i}"] = FIRST_PORT + 2 * (len(ORIGINS) + i)
        fleet.start("relay", f"relay-{i}", i % 3, f"--origin {URLS}")
    line_of(fleet.java("Traffic", "1g", fleet.driver, 2000, 10))
    time.sleep(flags.warm_up)
    alone = watch(fleet, "no hosts", flags.seconds)
    line_of(fleet.java("Reports", "4g", fleet.work / "pki", fleet.work, flags.hosts, *TABLES, folder=SOURCES))
    time.sleep(flags.warm_up / 2)
    for name in ORIGINS if flags.profile else []:
        record = f"JFR.start settings=profile duration={flags.seconds}s filename={flags.profile}/{name}.jfr"
        jcmd = [f"{os.environ['JAVA_HOME']}/bin/jcmd", str(fleet.processes[name].pid)]
        subprocess.run([*jcmd, *record.split()], check=True, stdout=subprocess.DEVNULL)
    crowded = watch(fleet, f"{flags.hosts} hosts", flags.seconds)
    costs = [now - was for now, was in zip(crowded, alone)]
    print(f"the hosts cost an origin {sum(costs) / len(costs):.1f}% of a core, and at most {max(costs):.1f}%")
    require_states(fleet, flags.hosts, 0)
    (fleet.work / "silence").touch()
    time.sleep(6)
    require_states(fleet, flags.hosts - 1, 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for flag, default in {"--hosts": 5000, "--relays": 3, "--warm-up": 30, "--seconds": 30}.items():
        parser.add_argument(flag, type=int, default=default)
    parser.add_argument("--profile", type=Path, help="a folder for each origin's flight recording")
    parser.add_argument("--nodes", type=Path, default=Path.cwd(), help="the checkout whose origins and relays run")
    run(measure, parser.parse_args())


if __name__ == "__main__":
    main()
