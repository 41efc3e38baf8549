"""Ways to spoil a sound record. One raises IndexError or StopIteration if the record has no place for it."""

from collections.abc import Callable
from itertools import product
from math import inf
from operator import itemgetter
from typing import Any

from ..model import Change
from ..record import Event
from .case import TIMES, Case
from .check_fleet import LONG_RUN_SECONDS
from .model import Brief, brief_row, holds, pack, shown, unpack

Test = Callable[[Event], object]


def is_large(e: Event) -> bool:
    return bool(e["lines"] > (20 if e["via"] == "java-scan" else 2500))


def double(tags: Any) -> None:
    tags["n"][0] = str(int(tags["n"][0]) + 1)


class Planter:
    def __init__(self, sound: Case) -> None:
        self.case, self.events, self.h = sound, sound.events, sound.histories[0]

    def pick(self, kind: str, test: Test = bool, /, **fields: Any) -> Event:
        found = [e for e in self.events[kind] if fields.items() <= e.items() and test(e)]
        return found[len(found) * 2 // 3]

    def read(self, via: str, test: Test = bool) -> Event:
        """One that has the row `total`, and knows its age."""

        def usable(e: Event) -> object:
            return e.get("rows", e.get("values", {})).get("total") and e["stale"] is not None and test(e)

        return self.pick("read", usable, via=via)

    def early(self, via: str) -> Event:
        return next(e for e in self.events["read"] if e["via"] == via and e.get("stale") is not None and e["position"])

    def synced(self, via: str) -> Event:
        def plain(e: Event) -> object:
            keys = [event[0] for event in e["events"]]
            return keys and not e.get("only") and not isinstance(e["events"][0], str) and len(set(keys)) == len(keys)

        return self.pick("synced", plain, via=via)

    def later(self, e: Event, seconds: float, /, **changes: Any) -> None:
        """Adds a copy of an event."""
        self.events[e["k"]].append(e | {k: e[k] + seconds for k in TIMES if k in e} | changes)
        self.events[e["k"]].sort(key=itemgetter("t1"))

    def in_table(self, via: str, spoil: Callable[[dict[str, Any]], object]) -> None:
        e = self.pick("read", is_large, via=via)
        spoil(rows := unpack(e["blob"]))
        e.update(blob=pack(rows), lines=len(rows), stated=len(rows))

    def in_row(self, via: str, other: Callable[[Event, str], Brief], letter: str = "") -> None:
        """Replaces one row of a read by what `other` makes of it, where that differs."""
        rows = ((e, key) for e in reversed(self.events["read"]) if e["via"] == via for key in e["rows"])
        e, key = next((e, key) for e, key in rows if key.startswith(letter) and other(e, key) != e["rows"][key])
        e["rows"][key] = other(e, key)

    def bring_back_erased(self) -> None:
        h, e = self.h, self.pick("read", via="attached-c", node="s3")
        for key, build in h.sources(e["version"]).items():
            erased = any(c["op"] == "erase" and c["position"] <= build["at"] for c in h.by_key.get(key, []))
            if erased and build["rows"][key] not in h.shows(e["version"], e["position"], e["time"], key):
                e["rows"][key] = build["rows"][key]
                return
        raise IndexError

    def in_log(self, key: str, spoil: Callable[[Change], object]) -> None:
        changes = [change for e in self.events["log"] for change in e["lines"] if change["key"] == key]
        for change in changes:
            if change["position"] == changes[-20]["position"]:
                spoil(change)

    def withhold(self) -> None:
        """Logs a source's change as one that does nothing, although nobody erased its key."""
        changes = [change for e in self.events["log"] for change in e["lines"]]
        last = [c for c in changes if "source" in c and c["op"] == "set_tags" and c["key"][0] == "u"][-1]["position"]
        for change in (change for change in changes if change["position"] == last):
            change.update(op="remove_tags", names=[])
            del change["tags"]

    def save_twice(self) -> None:
        (first, last), end = list(self.h.places.values())[-1], len(self.h.log)
        lines = [change | {"position": end + i} for i, change in enumerate(self.h.log[first - 1 : last], 1)]
        self.later(self.events["log"][-1], 1, after=end, lines=lines)

    def lose_write(self) -> None:
        self.later(self.pick("write"), 0, id="lost")
        self.later(self.pick("answer", code=200), 0, id="lost")

    def misnumber(self) -> None:
        self.later(self.pick("write", kind="named"), 0, id="x", kind="misnumbered", next_seq=5)
        self.later(self.pick("answer"), 0, id="x", code=409, error="skipped_number", next_seq=4)

    def fork_log(self) -> None:
        e = self.pick("log", lambda e: e["lines"])
        self.later(e, 1, lines=[e["lines"][0] | {"key": "other"}])

    def halve_write(self) -> None:
        self.read("http", lambda e: e["position"] - 1 not in self.h.ends)["position"] -= 1

    def answer_unheld(self) -> None:
        e = self.pick("read", lambda e: len(e["unheld"]) > 3 and len(e["rows"]) > 3, via="attached-c")
        key = e["unheld"][0]
        e["rows"][key] = self.h.shows(e["version"], e["position"], e["time"], key)[0]

    def serve_old_version(self) -> None:
        def settled(e: Event) -> object:
            return e["version"] > 1 and self.h.live.get(e["version"], inf) < e["t0"] - e["stale"] / 1000 - 0.1

        e = self.read("http", settled)
        e.update(version=1, rows={"total": e["rows"]["total"]})

    def end_wait_early(self) -> None:
        e = self.read("java-await")
        e["awaited"] = e["position"] + 1

    def run_ahead(self) -> None:
        e = self.read("http")
        e.update(time=e["time"] + 5, rows={})

    def withdraw_served(self) -> None:
        listing = self.h.versions[self.read("http", lambda e: e["version"] > 2)["version"]] | {"state": "withdrawn"}
        self.events["versions"].insert(0, self.events["versions"][0] | {"newest": 999, "versions": [listing]})

    def list_last(self, version: int, /, **changes: Any) -> None:
        self.later(self.events["versions"][-1], 1, versions=[self.h.versions[version] | changes])

    def keeper(self) -> int:
        """A live version that kept the one before it."""
        h = self.h
        return [v for v, way in h.ways.items() if v in h.live and way[0] in h.kept[v] and way[0] not in h.stopped][-1]

    def drop_kept(self, count: int, misreport: bool = False) -> None:
        """A read of a whole build gets the row that it would have if it had kept only the first hourly builds."""
        h = self.h
        for e in reversed(self.events["read"]):
            if e["via"] not in ("http", "java", "origin") or (version := e["version"]) not in h.kept:
                continue
            build, position = h.build(version), e["position"]
            for key in (key for key, row in e["rows"].items() if row and key[0] == "u"):
                source = h.unkept[version].get(key)
                rows = h.with_kept(build, source, h.kept[version][:count], key, position) or h.rolled(
                    source, position, key
                )
                other = brief_row(shown(rows[0], e["time"]))
                if other and other not in h.shows(version, position, e["time"], key):
                    e["rows"][key] = other
                    # No other read may give it away.
                    self.events["read"] = [x for x in self.events["read"] if x is e or x["version"] != version]
                    for x in (x for x in self.events["published"] if misreport and x["id"] == build["id"]):
                        x["out"]["base"] = h.build(h.kept[version][-1])["base"]
                    return
        raise IndexError

    def skip_kept(self) -> None:
        build = self.h.build(self.keeper())
        self.pick("published", id=build["id"])["out"]["base"] = build["base"]

    def empty_deleted(self) -> None:
        e = self.pick("read", lambda e: e["version"] in self.h.kept, via="http")
        kept = (key for key, build in self.h.sources(e["version"]).items() if "kept" in build)
        gone = (key for key in kept if self.h.rows(e["version"], e["position"], key) == [None])
        e["rows"] = {next(key for key in gone if all(holds(part, key) for part in self.case.parts(e))): {}}

    def blame_kept(self) -> None:
        version = self.keeper()
        self.list_last(version, state="halted", note=f"it kept the changes of version {self.h.ways[version][0]}")

    def fail_rollbacks(self) -> None:
        self.events["begin"][0]["options"]["seconds"] = LONG_RUN_SECONDS
        for e in self.events["any_rollback"] + self.events["rollback"]:
            e["code"] = 503

    def drain(self, *nodes: str, notice: float = 2) -> None:
        """Adds looks by which the hosts were ready, and then were not, with a refused read after the notice."""
        last = self.events["read"][-1]["t1"]
        for node, (after, ready) in product(nodes, ((9, True), (9.1, False), (12, False))):
            look = {"k": "readiness", "node": node, "run": 99, "t0": last, "t1": last + 0.01, "ready": ready}
            self.later(look, after)
        self.later(look | {"k": "refusal", "via": "http", "error": "not_ready"}, 9 + notice)

    def uncount_host(self) -> None:
        self.events["healed"].clear()
        self.events["fleet"][-1]["hosts"].popitem()
