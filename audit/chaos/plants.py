"""Plants one fault at a time in a sound record, and requires that the checks name the right promise."""

import gc
import multiprocessing
from collections import Counter
from collections.abc import Callable
from operator import itemgetter
from pathlib import Path

from ..record import Events
from .case import Case, load
from .checker import judge
from .model import unpack
from .planter import Planter, double, is_large

Plant = Callable[[Planter], object]
REMEMBERED = "j1 rejected it: version 1 was vetoed: its review refused it before the last restart"


def _doubled(via: str) -> Plant:
    return lambda p: double(p.read(via)["rows"]["total"])


def _doubled_in_table(via: str) -> Plant:
    return lambda p: p.in_table(via, lambda rows: double(rows["total"]))


PLANTS: dict[str, dict[str, Plant]] = {
    "one_log": {"origins with different logs": Planter.fork_log},
    "never_lost": {"an acknowledged write that the log lacks": Planter.lose_write},
    "saved_once": {"a write saved twice": Planter.save_twice},
    "saved_whole": {
        "a change altered in the log": lambda p: p.in_log("total", lambda c: c.update(by=2)),
        "a change withheld with no erasure": Planter.withhold,
    },
    "same_positions": {"a retry with other positions": lambda p: p.pick("answer", code=200, late=True).update(last=1)},
    "refused_saves_nothing": {"a refused write that was saved": lambda p: p.pick("answer", code=200).update(code=400)},
    "right_numbers": {"a wrong next number": Planter.misnumber},
    "true_log_time": {"a time that goes back": lambda p: p.in_log("last", lambda c: c.update(time=c["time"] - 60))},
    "whole_writes": {"half a write": Planter.halve_write},
    "right_rows": {
        **{
            f"a doubled increment, read by {via}": _doubled(via)
            for via in ("http", "origin", "java", "java-held", "attached-c", "attached-java")
        },
        "a tag shown after its deadline": lambda p: p.in_row(
            "http", lambda e, key: p.h.rows(e["version"], e["position"], key)[0], "u"
        ),
        "a row of the version before": lambda p: p.in_row(
            "http", lambda e, key: p.h.shows(1, e["position"], e["time"], key)[0]
        ),
        "an erased row that a build brought back": Planter.bring_back_erased,
        "a kept change that a whole build dropped": lambda p: p.drop_kept(0),
        "the same for the newest, by a build that reports the base before it": lambda p: p.drop_kept(-1, True),
        "a kept deletion that left an empty row": Planter.empty_deleted,
    },
    "whole_tables": {
        **{f"a doubled increment in a {via}": _doubled_in_table(via) for via in ("dump", "export", "java-scan")},
        "a row missing from a dump": lambda p: p.in_table("dump", lambda rows: rows.popitem()),
    },
    "exact_backups": {
        "offsets that are not the rows'": lambda p: p.pick("read", lambda e: "cursors" in e)["cursors"].update(
            {"src-0": 1}
        )
    },
    "right_redis": {
        "a doubled increment": lambda p: p.read("redis")["values"]["total"].update(n="0"),
        "a transaction of two views": lambda p: p.read("redis").update(split=True),
    },
    "staleness_limit": {"a read over its limit": lambda p: p.read("redis", lambda e: e["limit"]).update(stale=9000)},
    "right_slice": {"a key outside the slice that is answered": Planter.answer_unheld},
    "honest_staleness": {"an old answer that claims to be fresh": lambda p: p.later(p.early("http"), 25)},
    "origin_at_head": {"an old answer at an origin": lambda p: p.later(p.early("origin"), 25)},
    "honest_old_version": {"an old version that claims to be fresh": Planter.serve_old_version},
    "right_waits": {"a wait that ends early": Planter.end_wait_early},
    "never_back": {"a position that goes back": lambda p: p.later(p.early("http"), 25, stale=None)},
    "true_time": {"a view whose time is ahead": Planter.run_ahead},
    "sound_versions": {"a stopped version that a host took": Planter.withdraw_served},
    "serves_reviewed": {"a version served with no review": lambda p: p.events["review"].clear()},
    "stays_ready": {
        "a host that is no longer ready": lambda p: p.later(p.read("http") | {"k": "refusal"}, 0.01, error="not_ready")
    },
    "gives_notice": {"a read that is refused too soon": lambda p: p.drain("s1", notice=0.5)},
    "one_at_a_time": {"two hosts that are drained together": lambda p: p.drain("s1", "s3")},
    "right_lineage": {
        "a kept build that the reported base skips": Planter.skip_kept,
        "a live build whose kept build was halted": lambda p: p.list_last(
            p.h.ways[p.keeper()][0], state="halted", note="its review asks for it"
        ),
    },
    "right_halts": {
        "a halt for a kept build that was not stopped": Planter.blame_kept,
        "a halt for a veto that no review gave": lambda p: p.list_last(1, state="halted", note=REMEMBERED),
    },
    "published_once": {"one id with two versions": lambda p: p.list_last(1, version=999, state="queued")},
    "right_target": {"a rollback to another": lambda p: p.pick("rollback", code=200)["out"].update(rollback_of=99)},
    "rolls_back": {"a long run with no rollback": Planter.fail_rollbacks},
    "tickets": {"an order that is asked for one": lambda p: p.pick("order").update(code=428)},
    "cut_at_head": {"a cut that lacks a saved change": lambda p: p.pick("cut").update(position=0)},
    "watch_equals_view": {
        "an event missed over HTTP": lambda p: p.synced("http-watch")["events"].pop(),
        "an event missed in Java": lambda p: p.synced("java-watch")["events"].pop(),
    },
    "watches_join_up": {
        "a wrong `before`": lambda p: p.synced("java-watch")["events"][0].__setitem__(1, {"x": ["y", 0]})
    },
    "heard_once": {
        "a skipped call": lambda p: p.events["heard"].remove(p.pick("heard", lambda e: e.get("keys", "").strip()))
    },
    "stays_counted": {"a host left out of the fleet's status": Planter.uncount_host},
    "honest_fleet": {"a status that understates": lambda p: p.events["fleet"][-1]["hosts"].update(s1=["live", 0, 10])},
}
_sound: Case  # Each plant has a process of its own, which inherits this and spoils its copy.


def _sample(events: Events) -> Events:
    """Keeps only some of the reads and watches, as every check runs for each plant."""
    seen: Counter[object] = Counter()

    def among(first: int, *kind: object) -> bool:
        seen[kind] += 1
        return seen[kind] <= first

    tables = [e for e in events["read"] if "blob" in e and is_large(e) and "total" in unpack(e["blob"])]
    reads = [e for e in events["read"] if "blob" not in e][::6] + [
        e for e in tables if among(1, e["via"], "cursors" in e)
    ]
    watches = {e["id"] for e in events["synced"] if not e.get("only") and among(1, e["id"]) and among(2, e["via"])}
    events["read"] = sorted(reads, key=itemgetter("t1"))
    events["synced"] = [e for e in events["synced"] if e["id"] in watches and among(200, "states", e["id"])]
    return events


def _try(promise: str, name: str) -> str:
    try:
        PLANTS[promise][name](Planter(_sound))
    except (IndexError, StopIteration):
        return "NO PLACE"
    return "caught" if len(judge(_sound.events, "default").found[promise]) > len(_sound.found[promise]) else "MISSED"


def catches_plants(folder: Path) -> bool:
    global _sound
    gc.disable()
    _sound = judge(_sample(load(folder, "default")), "default")
    gc.freeze()
    plants = [(promise, name) for promise, names in PLANTS.items() for name in names]
    with multiprocessing.get_context("fork").Pool(4, maxtasksperchild=1) as pool:
        results = pool.starmap(_try, plants, 1)
    for result, (promise, name) in zip(results, plants):
        print(f"{result:9}{promise}: {name}")
    print(f"caught {results.count('caught')} of {len(results)}")
    return set(results) == {"caught"}
