"""Each read against the model, and the reads of each process against one another."""

from bisect import bisect_left
from collections import Counter, defaultdict
from math import inf
from operator import itemgetter
from typing import Any

from ..record import Event
from .case import Case
from .node import CAPPED, TIGHT
from .model import holds
from .states import place, true_time, wrong_rows, wrong_state

ATTACHED, PLAIN = ("attached-c", "attached-java"), ("http", "java")
ORIGIN_ERRORS = ("unavailable", "no_leader", "not_ready", "unknown_outcome", "no_version")
HOST_ERRORS = ("diverged", "not_ready", "not_held", "expired", "stale", "unavailable")


def whole_states(case: Case) -> None:
    eras: Counter[object] = Counter()
    for e in sorted(case.events["read"], key=itemgetter("t0")):
        case.counts.update(["reads", "reads " + e["via"]])
        true_time(case, e)
        lane, at_origin = (e["node"], e.get("run"), e["via"]), e["via"] in ("origin", "export")
        e["era"] = eras[lane] = place(case, e, case.era(e["t0"]) if at_origin else eras[lane], wrong_rows)
        if not at_origin:
            case.reads[e["node"], e["run"]].append(e)


def _opened(e: Event) -> Any:
    return e.get("opened", e["t1"])


def never_back(case: Case) -> None:
    for who, reads in case.reads.items():
        earlier = sorted(reads, key=_opened, reverse=True)
        highest: Counter[tuple[str, int]] = Counter()
        for e in reads:
            while earlier and _opened(earlier[-1]) < e["t0"]:
                done = earlier.pop()
                for k in ("position", "version", "time"):
                    highest[k, done["era"]] = max(highest[k, done["era"]], done.get(k) or 0)
            for k in ("position", "version", "time"):
                if not e.get(k) or e[k] >= (top := highest[k, e["era"]]):
                    continue
                # An agent that restarts leaves a stopped version, and its attached readers with it.
                stopped = who not in case.starts and case.histories[e["era"]].stopped.get(top, inf) < e["t1"] + 1
                if not ("cursors" in e if k == "time" else case.events["adopt"] or k == "version" and stopped):
                    case.broken("never_back", e, k, "went back from", top)
                    highest[k, e["era"]] = e[k]


def keeps_up(case: Case) -> None:
    agents, end = defaultdict(list), case.events["end"][0]["t1"] if case.events["end"] else inf
    for e in (e for e in case.events["read"] if e["via"] == "http"):
        agents[e["node"]].append((e["t1"], e["era"], e["position"]))
    for e in (e for reads in case.reads.values() for e in reads):
        behind_since = case.histories[e["era"]].saved_by(e["position"])
        if e["via"] in ATTACHED and (i := bisect_left(agents[e["node"]], (e["t0"] - 4,))):
            _, era, position = agents[e["node"]][i - 1]
            if (era, position) > (e["era"], e["position"]) and (not case.lasting or era == e["era"] == len(case.eras)):
                case.broken("follows_agent", e, "over 4 s behind its agent, which showed", (era, position))
        if e["via"] in ATTACHED + PLAIN and e["t0"] > end + 0.5 and behind_since < e["t0"] - 1.5:
            case.broken("recovers", e, "behind at the end")
        if e["via"] in PLAIN and e["t0"] - behind_since > 5:
            _judge_lag(case, e, e["t0"] - behind_since)


def _judge_lag(case: Case, e: Event, lag: float) -> None:
    def excuses(fault: Event) -> bool:
        outage = fault["role"] == "origin" and (case.options.origins == 1 or len(fault["nodes"]) > 1)
        return bool(outage or e["node"] in fault["nodes"])

    def is_near(fault: Event) -> bool:
        return bool(fault["role"] != "host" or e["node"] in fault["nodes"])

    at_cap = case.starts[e["node"], e["run"]]["cap"] and case.table == case.options.bloated
    if not (at_cap or case.events["adopt"] or case.faults(e["t0"] - 5, e["t1"], excuses)):
        near = case.faults(e["t0"] - 12, e["t1"], is_near)
        told = [(f["what"], *f["nodes"], round(f["t0"] - case.began), round(f["t1"] - case.began)) for f in near]
        case.broken("note slow" if near else "goes_on", e, round(lag, 1), "s behind", told)


def _knew(e: Event) -> Any:
    """The time up to which the host had heard everything."""
    return -inf if e["stale"] is None else e["t0"] - e["stale"] / 1000


def right_switches(case: Case) -> None:
    case.counts["vetoes"] += sum(e["veto"] for e in case.events["review"])
    for who, reads in case.reads.items():
        plain = [e for e in reads if e["via"] in PLAIN]
        if not plain:
            continue
        first, started = plain[0], case.starts[who]["t1"]
        _judge_version(case, first, min(started, _knew(first)))
        if first["t1"] < started + 29 and case.of(first).saved_by(first["position"]) < started - 5 and not case.eras:
            if not case.faults(started - 8, first["t1"], lambda fault: bool(fault["role"] != "host")):
                case.broken("honest_readiness", first, "ready before it had caught up")
        for before, e in zip(plain, plain[1:]):
            h = case.histories[e["era"]]
            if before["version"] != e["version"]:
                _judge_version(case, e, _knew(before))
            if (
                e["era"] != before["era"]
                and case.lasting
                and (wrong_state(case, h, before) or wrong_rows(case, h, before))
            ):
                if not any(case.eras[before["era"]] < adopt["t1"] < e["t1"] for adopt in case.events["adopt"]):
                    case.broken("waits_for_adopt", e, "left a lost history with no adopt")


def _judge_version(case: Case, e: Event, knew: float) -> None:
    h, version = case.histories[e["era"]], e["version"]
    if h.stopped.get(version, inf) < knew:
        case.broken("sound_versions", e, "took a version that it knew to be stopped")
    if e["via"] == "java" and case.built:
        passed = any(r["version"] == version and not r["veto"] and r["t1"] < e["t1"] for r in case.events["review"])
        if not passed or h.rows(version, 0, "veto0") != [None]:
            case.broken("serves_reviewed", e, "served a version that its review had not passed")


def right_refusals(case: Case) -> None:
    ready = {who: min(e["t1"] for e in reads) for who, reads in case.reads.items()}
    for e in case.events["refusal"]:
        case.counts["refused reads"] += 1
        who, error, capped = (e["node"], e["run"]), e["error"], case.options.cap and e["node"] in CAPPED
        tight = case.options.tight and e["node"] in TIGHT  # check_drains.py says when it may be unready.
        if e["via"] == "origin":
            h = case.of(e)
            exists = case.lasting or h.saved[0] < e["t0"] and e["t1"] < max(h.sent.values(), default=0)
            if error not in ORIGIN_ERRORS and exists:
                case.broken("right_refusals", e)
        elif error not in HOST_ERRORS:
            case.broken("note refusal", e)
        elif error == "diverged" and not capped:
            case.broken("never_diverges", e, "called corrupt, with no corruption")
        elif not case.lasting:
            continue
        elif error == "not_held" and all(holds(part, key) for part in case.parts(e) for key in e.get("keys") or []):
            case.broken("right_slice", e, "refused keys that it holds")
        elif e["via"] == "attached-java-scan" or tight and error in ("not_ready", "expired"):
            continue
        elif error == "not_ready" and ready.get(who, inf) < e["t0"] and "reloading after" not in e.get("message", ""):
            case.broken("note unready at the cap" if capped else "stays_ready", e, "no longer ready")
        elif error == "expired" and not capped:
            if e["t1"] - e["t0"] < (9.9 if who in case.starts else 0.9) or e["via"] == "java-scan":
                case.broken("right_refusals", e, "expired early")
