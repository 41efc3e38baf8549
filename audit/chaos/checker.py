"""Holds a record against every promise."""

import gc
import json
import multiprocessing
from collections import Counter, defaultdict
from pathlib import Path

from ..record import Events
from . import check_drains, check_fleet, check_reads, check_versions, check_watches, check_writes
from .case import Case, load

# Each may rely on what those before it noted in the case's histories.
CHECKS = (
    check_writes.one_log,
    check_writes.saved_once,
    check_writes.right_answers,
    check_writes.increments_fit,
    check_versions.stable_listings,
    check_versions.right_lineage,
    check_versions.published_once,
    check_versions.right_orders,
    check_reads.whole_states,
    check_reads.never_back,
    check_reads.keeps_up,
    check_reads.right_switches,
    check_reads.right_refusals,
    check_drains.gives_notice,
    check_drains.one_at_a_time,
    check_watches.watches,
    check_watches.heard_once,
    check_fleet.honest_statuses,
    check_fleet.honest_fleet,
    check_fleet.came_through,
)


def judge(events: Events, table: str) -> Case:
    case = Case(events, table)
    for check in CHECKS:
        check(case)
    return case


def _judge_table(folder: Path, table: str) -> tuple[dict[str, list[str]], Counter[str]]:
    gc.disable()
    case = judge(load(folder, table), table)
    return case.found, case.counts


def check_record(folder: Path) -> bool:
    """Prints what it checked and found, and writes more of that to verdict.json. Says whether every promise held."""
    with (folder / "record/main.jsonl").open() as main:
        tables = json.loads(main.readline())["options"]["tables"].split(",")
    found: dict[str, list[str]] = defaultdict(list)
    counts: Counter[str] = Counter()
    with multiprocessing.Pool(len(tables)) as pool:
        for broken, counted in pool.starmap(_judge_table, [(folder, table) for table in tables]):
            counts += counted
            for promise, texts in broken.items():
                found[promise] += texts
    verdict = {"counts": counts, "found": {promise: texts[:300] for promise, texts in found.items()}}
    (folder / "verdict.json").write_text(json.dumps(verdict, indent=1))
    print({name: count for name, count in sorted(counts.items()) if not name.startswith(("fault ", "reads "))})
    for promise, texts in sorted(found.items()):
        print(f"== {promise}: {len(texts)}", *texts[:1], *texts[1:][-1:], sep="\n   ")
    return all(promise.startswith("note") for promise in found)
