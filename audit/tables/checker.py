"""Runs every check on a record, counts what the record holds, and proves the checks on planted faults."""

import gc
from collections import Counter

from ..record import Events
from .checks import CHECKS
from .history import History
from .plants import plants


def counts(history: History) -> Counter[str]:
    events, logs = history.events, history.logs.values()
    versions = [version for log in logs for version in log.versions.values()]
    return Counter(f"reads_{read['via']}" for read in events["read"]) + Counter(
        writes=len(events["write"]),
        changes=sum(len(log.changes) for log in logs),
        sweeps=sum(change["op"] == "sweep" for log in logs for change in log.changes),
        reads_over_1s_old=sum(log.age(read["position"], read["t0"]) > 1 for log, read in history.of("read")),
        not_held=sum(refusal["error"] == "not_held" for refusal in events["refusal"]),
        not_granted=len(events["overreach"]),
        versions=len(versions),
        rollbacks=sum(bool(version["rollback_of"]) for version in versions),
        drops=len(events["dropped"]),
        vetoes=sum(review["vetoed"] for review in events["review"]),
        resets=len(events["reset"]),
        diverged=sum(refusal["error"] == "diverged" for refusal in events["refusal"]),
        faults=len(events["fault"]),
    )


def check(events: Events) -> tuple[list[str], Counter[str]]:
    gc.freeze()  # Or else most of the time goes to collecting the record, which is never garbage here.
    history = History(events)
    found = {each.__name__: list(each(history)) for each in CHECKS}
    failures = [f"{name}, {len(lines)} times. The first: {lines[0]}" for name, lines in found.items() if lines]
    counted = counts(history)
    if events["run"][0]["scenario"].endswith("-calm") and events["end"]:
        for name, finder, planted in plants(events):
            counted["plants"] += 1
            if not set(finder(History(planted))) - set(found[finder.__name__]):
                failures.append(f"{finder.__name__} missed a planted fault: {name}")
    return failures, counted
