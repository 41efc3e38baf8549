"""Plays scenarios against real processes and checks their records. Needs root. Exits 1 if a promise was broken."""

import argparse
import os
import random
import shutil
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import checker, move, move_model, rerun
from .history import History
from .in_place import InPlace
from .kafka import Kafka
from .members import Members
from .move_model import IN_PLACE, KAFKA
from .outages import NoOrigins, NoRelays, StandIns
from .record import load
from .regions import CalmRegions, FarMembers, LostRegion, Regions
from .scenarios import SCENARIOS, Run
from .stories import STORIES
from .tables import checker as tables_checker
from .tables.embedding import WATCHED, Watched
from .tables.run import SCRIPTED, Tables

HOME = Path(__file__).resolve().parent.parent
WITH_KAFKA = {KAFKA: Kafka, IN_PLACE: InPlace} | dict.fromkeys(move.NAMES, move.Move)
NAMES = [*SCENARIOS, *WITH_KAFKA]
RUNS: dict[str, type[Run]] = {rerun.NAME: rerun.Rerun, **STORIES}
RUNS |= {name: Members for name in SCENARIOS if SCENARIOS[name].traits.spares}
RUNS |= {"no-relays": NoRelays, "stand-ins": StandIns, "no-origins": NoOrigins}
RUNS |= {"regions": LostRegion, "regions-calm": CalmRegions, "regions-mixed": Regions}
RUNS |= {"regions-members": FarMembers}
RUNS |= {name: SCRIPTED.get(name, Tables) for name in SCENARIOS if name.startswith("tables")}
RUNS |= {name: WATCHED.get(name, Watched) for name in SCENARIOS if name.startswith("watched")}
UPGRADES = [*(name for name in SCENARIOS if SCENARIOS[name].upgrade), IN_PLACE, *move.NAMES]


UNPLACED = [*UPGRADES, *WITH_KAFKA, rerun.NAME]


def absolute(text: str) -> Path:
    return Path(text).resolve()


def check(folder: Path) -> tuple[bool, Counter[str]]:
    events = load(folder / "record.jsonl")
    scenario = events["run"][0]["scenario"]
    if scenario in WITH_KAFKA:
        failures, counts = move_model.check(events)
        if not failures and scenario == KAFKA:
            failures = list(move_model.missed_plants(events))
    elif scenario == rerun.NAME:
        failures, counts = rerun.check(events)
    elif scenario.startswith(("tables", "watched")):
        failures, counts = tables_checker.check(events)
    else:
        history = History(events)
        failures, counts = list(checker.failures(history)), checker.counts(history)
        failures = failures or list(checker.missed_plants(events))
    print("\n  ".join([f"{'FAILED' if failures else 'passed'} {folder} {dict(counts)}", *failures]), flush=True)
    return not failures, counts


def play(options: argparse.Namespace, name: str, seed: int, first: Path) -> tuple[bool, Counter[str]]:
    folder = options.out / f"{name}-{seed}"
    folder.mkdir(parents=True)
    namespaces = ["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]
    inside = ["--inside", name, str(seed), str(folder), str(options.checkout), str(first)]
    inside += ["--placed"] * options.placed
    subprocess.run([*namespaces, sys.executable, "-m", "audit", *inside], cwd=HOME)
    passed, counts = check(folder)
    if passed and not options.keep:
        shutil.rmtree(folder)
    return passed, counts


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m audit", description=__doc__)
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO", help=f"{', '.join(NAMES)} (default: all)")
    parser.add_argument("--checkout", type=absolute, default=HOME, help="the checkout to test (default: this one)")
    parser.add_argument("--old", type=absolute, action="append", default=[], help="a checkout to upgrade from")
    parser.add_argument(
        "--seed", type=int, default=random.randrange(10**6), help="of the first run; the rest count on"
    )
    parser.add_argument("--placed", action="store_true", help="on table servers, which fail too")
    parser.add_argument("--repeat", type=int, default=1, help="runs of each scenario")
    parser.add_argument("--parallel", type=int, default=1, help="runs at once, each with about 6 cores and 6 GB")
    parser.add_argument("--out", type=absolute, default=HOME / "out/audit", help="for each run's record and logs")
    parser.add_argument("--keep", action="store_true", help="keep those of passing runs too")
    parser.add_argument("--check", type=absolute, metavar="FOLDER", help="only check a kept run again")
    parser.add_argument("--inside", nargs=5, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.inside:
        name, seed, *paths = options.inside
        run: move.Move | Run
        if name in WITH_KAFKA:
            run = WITH_KAFKA[name](name, *map(Path, paths))
        else:
            SCENARIOS[name] = SCENARIOS[name].placed() if options.placed else SCENARIOS[name]
            run = RUNS.get(name, Run)(name, int(seed), *map(Path, paths))
        run.guarded(run.play)
        with run.record.lock:
            os._exit(0)  # The namespaces end with this process, and every node with them.
    if options.check:
        return 0 if check(options.check)[0] else 1
    for name in options.scenarios:
        if name not in NAMES or (name in UPGRADES and not options.old):
            parser.error(f"{name} is not a scenario, or needs --old")
        if options.placed and name in UNPLACED:
            parser.error(f"{name} cannot run with --placed")
    for checkout in [options.checkout, *options.old]:
        subprocess.run([checkout / "bin/tidemark", "--version"], check=True, stdout=subprocess.DEVNULL)  # Builds it.
    names = (options.scenarios or [name for name in NAMES if options.old or name not in UPGRADES]) * options.repeat
    names = [name for name in names if not (options.placed and name in UNPLACED)]
    if set(WITH_KAFKA) & set(names):  # Builds the benchmarks, which bring a Kafka broker.
        subprocess.run([options.checkout / "bin/rig", "peers", "--help"], check=True, stdout=subprocess.DEVNULL)
    if IN_PLACE in names:  # Builds the rig, which writes its table.
        subprocess.run([options.checkout / "bin/rig", "table", "--help"], check=True, stdout=subprocess.DEVNULL)
    runs = [(name, first) for name in names for first in (options.old if name in UPGRADES else [options.checkout])]
    with ThreadPoolExecutor(options.parallel) as pool:
        jobs = [pool.submit(play, options, name, seed, first) for seed, (name, first) in enumerate(runs, options.seed)]
    passes, counts = zip(*(job.result() for job in jobs))
    print(f"{sum(passes)} of {len(runs)} runs passed: {dict(sum(counts, Counter[str]()))}")
    return 0 if all(passes) else 1


if __name__ == "__main__":
    sys.exit(main())
