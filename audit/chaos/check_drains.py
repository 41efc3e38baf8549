"""Hosts with no room for two versions, by what a load balancer and their readers saw."""

from bisect import bisect_left
from collections import defaultdict
from itertools import combinations, groupby
from operator import itemgetter

from ..record import Event
from .case import Case
from .options import DRAIN_NOTICE_SECONDS


def _lost_its_file(case: Case, node: str, t0: float, t1: float) -> bool:
    """An agent then reloads, which is no drain."""
    return bool(case.faults(t0 - 5, t1, lambda fault: bool(fault["what"] == "unshare" and node in fault["nodes"])))


def gives_notice(case: Case) -> None:
    ready = defaultdict(list)
    for e in (e for e in case.events["readiness"] if e["ready"]):
        ready[e["node"]].append(e)
    for e in (e for e in case.events["refusal"] if e["error"] == "not_ready" and e["via"] != "attached-java-scan"):
        if i := bisect_left(ready[e["node"]], e["t0"], key=itemgetter("t1")):
            look, attached = ready[e["node"]][i - 1], e["via"].startswith("attached")
            if e["t1"] - look["t0"] < DRAIN_NOTICE_SECONDS and (attached or look["run"] == e["run"]):
                # An attached reader takes up to a second to find the file of an agent that has returned.
                served = any(look["t0"] - 1 < read["t0"] < e["t0"] for read in case.reads[e["node"], e["run"]])
                if (served or not attached) and not _lost_its_file(case, e["node"], e["t0"], e["t1"]):
                    case.broken("gives_notice", e, "it was ready", round(e["t1"] - look["t0"], 3), "s before")


def drains(case: Case) -> list[Event]:
    """The stretches for which a process that had been ready was not."""
    processes, found = defaultdict(list), []
    for e in case.events["readiness"]:
        processes[e["node"], e["run"]].append(e)
    for (node, _), looks in processes.items():
        stretches = [list(alike) for _, alike in groupby(looks, itemgetter("ready"))]
        for away in (stretch for stretch in stretches[1:] if not stretch[0]["ready"]):
            if not _lost_its_file(case, node, away[0]["t0"], away[0]["t1"]):
                found.append({"node": node, "t0": away[0]["t1"], "t1": away[-1]["t0"]})
    return found


def one_at_a_time(case: Case) -> None:
    found = drains(case)
    case.counts["drains"] += len(found)
    for one, other in combinations(found, 2):
        if max(one["t0"], other["t0"]) < min(one["t1"], other["t1"]):
            case.broken("one_at_a_time", one, "was drained together with", other["node"])
