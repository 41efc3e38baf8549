"""Watches and listeners."""

from collections import defaultdict

from ..record import Event
from .case import Case
from .history import History
from .model import Brief, holds
from .states import Wrong, place, true_time


class Watcher:
    """The rows that one watch has been told of."""

    def __init__(self, case: Case, first: Event) -> None:
        self.case, self.prefix, self.era = case, first["prefix"], 0
        (self.part,) = case.parts(first)
        self.changes_only = first.get("only")
        self.rows: dict[str, Brief] = {}
        self.last: Event | None = None  # The state before, since the last reset.
        self.told: set[str] = set()  # The keys with an event since then.
        self.before: dict[str, Brief] = {}  # What those that it had not known were said to have been.

    def _mine(self, key: str) -> bool:
        return key.startswith(self.prefix) and holds(self.part, key)

    def sync(self, e: Event) -> None:
        case, first = self.case, not self.last
        self.told, self.before = set(), {}
        case.counts["watch states"] += 1
        true_time(case, e)
        if first and not (e["events"] and isinstance(e["events"][0], str)):
            case.broken("watches_join_up", e, "no reset first")
        for i, event in enumerate(e["events"]):
            if isinstance(event, str):
                self.rows, self.last, self.changes_only = {}, None, self.changes_only and first and not i
                case.counts["watch resets"] += not first
            else:
                self._change(e, *event)
        era = place(case, e, self.era, self._wrong)
        if self.last and era == self.era and not case.events["adopt"]:
            if any(e[k] < self.last[k] for k in ("version", "position", "time")):
                case.broken("never_back", e, "a watch went back")
        self.last, self.era = e, era

    def _change(self, e: Event, key: str, old: Brief, new: Brief) -> None:
        self.case.counts["watch events"] += 1
        self.told.add(key)
        if not self._mine(key):
            self.case.broken("right_slice", e, "a foreign key", key)
        if self.changes_only and key not in self.rows:
            self.before[key] = old
        elif self.rows.get(key) != old:
            self.case.broken("watches_join_up", e, key, "before is", old, "not", self.rows.get(key))
        self.rows[key] = new

    def _suspects(self, h: History, e: Event) -> set[str]:
        """The keys whose rows may differ from the last state's."""
        last, was = self.last, self.case.histories[self.era]
        if not last or h is not was or last["version"] != e["version"] or e["position"] < last["position"]:
            return self.told.union(h.keys(e["version"]), self.rows, was.keys(last["version"]) if last else ())
        seconds = range(min(e["time"], last["time"]), max(e["time"], last["time"]) + 1)
        changed = (change["key"] for change in h.log[last["position"] : e["position"]])
        return self.told.union(changed, *(h.due.get(second, ()) for second in seconds))

    def _wrong(self, case: Case, h: History, e: Event) -> Wrong:
        last, was = self.last, case.histories[self.era]
        for key in filter(self._mine, self._suspects(h, e)):
            right, untold = (
                h.shows(e["version"], e["position"], e["time"], key),
                self.changes_only and key not in self.rows,
            )
            if not untold and self.rows.get(key) not in right:
                return "watch_equals_view", key, self.rows.get(key), "not", right
            if last and (untold or key in self.before):
                earlier = was.shows(last["version"], last["position"], last["time"], key)
                if untold and not any(row in right for row in earlier):
                    return "watches_join_up", key, "changed with no event"
                if not untold and self.before[key] not in earlier:
                    return "watches_join_up", key, "before is", self.before[key]
        return None


def watches(case: Case) -> None:
    by_watch = defaultdict(list)
    for e in case.events["synced"]:
        by_watch[e["node"], e["id"]].append(e)
    for states in by_watch.values():
        case.counts["watches"] += 1
        watcher = Watcher(case, states[0])
        for e in states:
            watcher.sync(e)


def heard_once(case: Case) -> None:
    calls: dict[tuple[str, int], Event] = {}  # The last to each process.
    for e in case.events["heard"]:
        case.counts["listener calls"] += 1
        who = e["node"], e["run"]
        last, calls[who] = calls.get(who), e
        if e["what"] != "changes":
            continue
        if not last:
            case.broken("heard_once", e, "changes before a switch")
        elif "position" in last:
            part, logs = case.starts[who]["slices"][case.table], (
                h.log[last["position"] : e["position"]] for h in case.histories
            )
            if e["keys"].split() not in (
                [c["key"] for c in log if c["op"] != "sweep" and holds(part, c["key"])] for log in logs
            ):
                case.broken("heard_once", e, "not the changes after", last["position"])
            elif e["version"] != last["version"]:
                case.broken("heard_once", e, "another version with no switch")
