"""The statuses of hosts and of the fleet, and how the nodes came through the run."""

from .case import Case
from .states import wrong_age

LONG_RUN_SECONDS = 300  # It must have rolled back.


def honest_statuses(case: Case) -> None:
    options, h = case.options, case.histories[0]
    only_relays_fail = not (options.origin or options.host or options.has_deadlines(case.table))
    for e in case.events["status"]:
        case.counts["statuses"] += 1
        if "memory cap" in (e["reason"] or "") and case.table != options.bloated:
            case.broken("own_room" if "not applied" in e["reason"] else "note room", e, "another table took its room")
        if (e["snapshot_loads"] or 0) > 1 and only_relays_fail and options.builds == "changed":
            case.broken("no_reloads", e, "a relay's fault cost a snapshot")
        if e["repairs"] or e["state"] == "diverged":
            case.broken("never_diverges", e, "a host diverged")
        if e["position"] is not None and not case.eras and e["state"] != "loading" and e["position"] <= len(h.log):
            if what := wrong_age(case, h, e):
                case.broken("honest_statuses", e, *what)


def honest_fleet(case: Case) -> None:
    left = [fault for fault in case.events["healed"] if fault["what"] == "term"]
    listed: dict[str, float] = {}
    for e in [] if case.eras else case.events["fleet"]:
        case.counts["statuses"] += 1
        for name, since in listed.items():
            if name not in e["hosts"] and since < e["t0"] - 5:
                if not any(name in fault["nodes"] and fault["t0"] < e["t1"] for fault in left):
                    case.broken("stays_counted", e, name, "is not counted")
        for name, (_, position, stale) in e["hosts"].items():
            listed.setdefault(name, e["t1"])
            if position is not None and stale is not None:
                if (by := e["t0"] - stale / 1000 - case.histories[0].saved_by(position)) > 0.002:
                    case.broken("honest_fleet", e, name, "understated by", round(by, 3))


def came_through(case: Case) -> None:
    """Most of these are not about one table, so they are judged with the default one."""
    events, options = case.events, case.options
    if options.place_at and case.table != "temp" and not events["placed"]:
        case.broken("gets_placed", {}, "the table servers never took it over")
    for e in events["standby"]:
        case.counts["standby tables"] += 1
        if e["differences"] != "[]":
            case.broken("standby_matches", e)
    if case.table != "default":
        return
    if options.seconds >= LONG_RUN_SECONDS and "rollback" in options.builds:
        if not any(e["code"] == 200 for e in events["any_rollback"]):
            case.broken("rolls_back", {}, "none succeeded, in", len(events["any_rollback"]), "requests")
    case.counts["looks that found hosts in line"] = len(events["in_line"])
    for e in events["fault"]:
        case.counts.update(["faults", f"fault {e['role']} {e['what']}"])
    for e in events["died"]:
        case.broken("never_exits", e)
    for e in events["stuck"]:
        case.broken("recovers", {"t1": e["t1"], "rollouts": e.get("rollouts")}, e["what"], e["status"])
    for e in events["termed"] + events["removed"]:
        if e["exit"] not in (0, 143):
            case.broken("clean_exits", e)
    for e in events["harness_error"] + [{"what": "no end"}] * (not events["end"]):
        case.broken("whole_run", {}, e["what"][-500:])
