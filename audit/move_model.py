"""The load and the checks of the side-by-side upgrade, in which no position means the same in both clusters.

Each stream numbers its writes, and changes only tags of its own. So the row `total` says how many of each a state holds,
and those counts fix every other row.
"""

import itertools
import math
from bisect import bisect_right
from collections import Counter, defaultdict
from typing import Any, Iterator

from .record import Event, Events

WRITER = "w"
STREAMS = [WRITER, "k0", "k1"]
ROWS = 10_000
STALE_S = 5
KAFKA, IN_PLACE = STOPPING = "kafka", "in-place"  # These stop the feed. Reads may then be stale, if they say so.

Tags = dict[str, str]


def first_table() -> dict[str, Tags]:
    return {f"u{i}": {"built": str(i)} for i in range(ROWS)} | {"total": {}}


def write(stream: str, n: int) -> list[dict[str, Any]]:
    key = f"u{n * 7919 % (8 if n % 2 else ROWS)}"
    counter = {"op": "increment", "key": key, "name": stream, "by": n % 9 + 1}
    others: list[dict[str, Any]] = [
        {"op": "set_tags", "key": key, "tags": {stream: str(n)}},
        {"op": "remove_tags", "key": key, "names": [stream]},
    ]
    return [
        {"op": "increment", "key": "total", "name": stream, "by": 1},
        others[n % 7] if n % 7 < 2 else counter,
        {"op": "increment", "key": "total", "name": f"{stream}-sum", "by": n},
        {"op": "set_tags", "key": "total", "tags": {f"{stream}-last": str(n)}},
    ]


class Model:
    def __init__(self, sent: dict[str, int]) -> None:
        self.first = first_table()
        self.pasts: dict[str, dict[tuple[str, str], list[tuple[int, str | None]]]] = defaultdict(dict)
        for stream, count in sent.items():
            for n in range(1, count + 1):
                for change in write(stream, n):
                    name = change.get("name") or next(iter(change.get("tags") or change["names"]))
                    past = self.pasts[change["key"]].setdefault((stream, name), [(0, None)])
                    value = change.get("tags", {}).get(name)
                    past.append((n, str(int(past[-1][1] or 0) + change["by"]) if "by" in change else value))

    def row(self, key: str, counts: dict[str, int]) -> Tags:
        tags = dict(self.first[key])
        for (stream, name), past in self.pasts[key].items():
            value = past[bisect_right(past, counts[stream], key=lambda step: step[0]) - 1][1]
            if value is not None:
                tags[name] = value
        return tags


def check(events: Events) -> tuple[list[str], Counter[str]]:
    """A Writer's write is owed from its answer. A Kafka record is late from its send, and owed once Kafka has it."""
    owed = {(WRITER, int(e["id"])): e["t1"] for e in events["answer"] if e["status"] == 200}
    due = owed | {(e["stream"], e["n"]): e["t1"] for e in events["sent"] if e["stream"] != WRITER}
    owed |= {(e["stream"], e["n"]): e["t1"] for e in events["stored"]}
    sent = dict(Counter(e["stream"] for e in events["sent"]))
    model, shown = Model(sent), dict[str, dict[str, int]]()

    def ages(since: dict[tuple[str, int], float], read: Event) -> dict[str, float]:
        return {s: max(0, read["t0"] - since.get((s, n + 1), math.inf)) for s, n in held(read).items()}

    def faults(read: Event) -> Iterator[tuple[str, object]]:
        counts = held(read)
        for key, tags in read["rows"].items():
            if key not in model.first or tags != model.row(key, counts):
                yield "a wrong row", (key, tags)
        if max(ages(due, read).values()) >= STALE_S and events["run"][0]["scenario"] not in STOPPING:
            yield "too stale", ages(due, read)
        if read["kind"] == "dump":
            if len(read["rows"]) != ROWS + 1 or (read["last"] and counts != sent):
                yield "an incomplete table", f"{counts} of {sent}, in {len(read['rows'])} rows"
            return
        if any(counts[stream] < count for stream, count in shown.get(read["node"], {}).items()):
            yield "a process went back", (shown[read["node"]], counts)
        shown[read["node"]] = counts
        if read["staleness_ms"] is None:
            if read["t0"] > events["step"][-1]["t1"]:
                yield "staleness is unknown to the end", None
        elif read["staleness_ms"] + 1 < 1000 * max(ages(owed, read)[stream] for stream in STREAMS):
            yield "staleness below the truth", (read["staleness_ms"], ages(owed, read))

    found = defaultdict(list)
    for read in events["bid"] + events["dump"]:
        step = next((e["name"] for e in reversed(events["step"]) if e["t1"] < read["t0"]), "start")
        for fault, detail in faults(read):
            found[f"{fault}, in the step '{step}'"].append(f"{read['node']} at {read['t0']:.3f}: {detail}")
    failures = [e["error"] for e in events["stalled"]]
    failures += [f"write {e['id']} failed: {e}" for e in events["answer"] if e["status"] != 200]
    failures += [f"{e['node']} refused a read" for e in events["refusal"]]
    failures += [f"{fault}, {len(reads)} times. The first: {reads[0]}" for fault, reads in found.items()]
    if not any(dump["last"] for dump in events["dump"]):
        failures.append("the run did not reach its end")
    elif len(owed) != sum(sent.values()):
        failures.append("some writes had no answer, so their ages are not known")
    if len({ballast["digest"] for ballast in events["ballast"]}) > 1:
        failures.append(f"the rows that no write touched are not the build's: {events['ballast']}")
    failures += [f"a bidder loaded a snapshot: {e}" for e in events["redeployed"] if e["snapshot_loads"]]
    worst = max((age for read in events["bid"] for age in ages(due, read).values()), default=0)
    figures = Counter(reads=len(events["bid"]), writes=sum(sent.values()), worst_ms=round(1000 * worst))
    figures["worst_reported_ms"] = max((read["staleness_ms"] or 0 for read in events["bid"]), default=0)
    if events["redeployed"]:
        figures.update(pauses(events))
    return failures[:20], figures


def pauses(events: Events) -> dict[str, int]:
    """Of an upgrade in place. The first bidder is redeployed 3 s after the origins are ready, and after the relay."""
    began, ready = (step["t1"] for step in events["step"][:2])

    def longest_gap(kind: str) -> float:
        return max(float(later["t1"] - earlier["t1"]) for earlier, later in itertools.pairwise(events[kind]))

    seconds = {
        "plain_writes_paused": longest_gap("probed"),
        "increments_paused": longest_gap("answer"),
        "origins_ready": ready - 3 - began,
        "first_bidder_cut_off": events["redeployed"][0]["t1"] - began,
        "bidder_restart": max(e["t1"] - e["t0"] for e in events["redeployed"]),
    }
    return {f"{name}_ms": round(1000 * value) for name, value in seconds.items()}


def missed_plants(events: Events) -> Iterator[str]:
    """Each fault is planted in a copy of a passing record of `kafka`, and `check` must find it."""
    last, total = events["dump"][-1], events["dump"][-1]["rows"]["total"]
    doubled = last["rows"] | {"total": total | {"k0-sum": str(int(total["k0-sum"]) + 1)}}
    plants = {
        "a wrong row": {"dump": [last | {"rows": doubled}]},
        "an incomplete table": {"sent": [*events["sent"], events["sent"][-1]]},
        "staleness below the truth": {"bid": [bid | {"staleness_ms": 1000} for bid in events["bid"]]},
    }
    for fault, planted in plants.items():
        if not any(failure.startswith(fault) for failure in check(events | planted)[0]):
            yield f"missed a planted fault: {fault}"


def held(read: Event) -> dict[str, int]:
    return {stream: int((read["rows"].get("total") or {}).get(stream, 0)) for stream in STREAMS}
