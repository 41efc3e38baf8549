"""One check for each promise. Each yields a line for every breach that it finds."""

import itertools
import math
from collections import Counter, defaultdict
from typing import Iterator

from ..check_time import FRESH_S, OF_ONE_NODE, ROUNDING_S
from ..history import brief
from ..model import MARK, Change
from ..record import Event
from .fleet import WHOLE
from .history import EARLY_S, History, log_of
from .model import holds, row_of

LATE_S = 2  # The manual gives no bound on how far the log's time may trail the true one. One second is rounding.


def show(event: Event) -> str:
    return f"{log_of(event)} {brief(event)}"


def _is_logged_as(sent: Change, logged: Change) -> bool:
    if any(sent.get(field) != logged.get(field) for field in ("op", "key", "tags", "names", "name", "by", "offset")):
        return False
    if "ttl" in sent:
        deadline = logged["time"] + int(sent["ttl"][:-1])
        return row_of(logged) in [row_of(sent | {"expires": deadline + rounding}) for rounding in (0, 1)]
    return row_of(sent) == row_of(logged) if "expires" in sent else "expires" not in logged


def saved_once(history: History) -> Iterator[str]:
    """Each table's log is the writes that were sent to it, each whole, once and where its answer said, and sweeps."""
    for name, log in history.logs.items():
        if [change["position"] for change in log.changes] != list(range(1, len(log.changes) + 1)):
            yield f"the positions of {name} have a gap"
        if sum(change["op"] != "sweep" for change in log.changes) != sum(
            len(w["changes"]) for w in log.events["write"]
        ):
            yield f"the log of {name} has not as many changes as were sent"
        firsts = {change["tags"]["id"]: change["position"] for change in log.by_key[MARK]}
        for write in log.events["write"]:
            answer, sent, first = write["answer"], write["changes"], firsts.get(write["id"])
            if answer["status"] != 200 and answer.get("offset", -1) != sent[-1].get("offset"):
                yield f"a right write was refused: {show(write)}"
            elif first is None or answer.get("first", first) != first:
                yield f"the log has it at {first}: {show(write)}"
            else:
                for change, logged in zip(sent, log.changes[first - 1 : first - 1 + len(sent)]):
                    if not _is_logged_as(change, logged):
                        yield f"{change} was logged as {logged}"


def whole_states(history: History) -> Iterator[str]:
    for log, read in history.of("read", "export"):
        version, position, rows = read["version"], read["position"], read["rows"]
        if position < len(log.changes) and log.changes[position]["key"] not in (MARK, ""):
            yield f"half a write: {show(read)}"
        if log.builds and version not in log.versions:
            yield f"a version that nobody published: {show(read)}"
        if read.get("lines", len(rows)) != len(rows):
            yield f"a key twice: {show(read)}"
        time = read.get("time", log.time_at(position))
        due = {key for key in log.keys if holds(read.get("slice", WHOLE), key)} if "lines" in read else set()
        due = {key for key in due if key.startswith(read.get("prefix", ""))}
        right = {key: log.row(version, position, time, key) for key in due | rows.keys()}
        if wrong := [key for key in right if rows.get(key) != right[key]]:
            yield f"{len(wrong)} rows, as {wrong[0]} is {rows.get(wrong[0])} and not {right[wrong[0]]}: {show(read)}"


def never_back(history: History) -> Iterator[str]:
    """An attached reader is one process through all its agents."""
    processes = defaultdict(list)
    for read in history.events["read"]:
        if read["life"] is not None and log_of(read) != "temp":
            processes[read["node"], read["via"], read["life"], read["table"]].append(read)
    for reads in processes.values():
        for old, new in itertools.pairwise(reads):
            if log_of(old) != log_of(new):
                back = int(log_of(new).split("#")[1]) < int(log_of(old).split("#")[1])
            else:
                back = new["version"] < old["version"] or new["position"] < old["position"]
            if back:
                yield f"{show(old)} and then {show(new)}"


def honest_staleness(history: History) -> Iterator[str]:
    """An origin's read has every saved change. A dropped table is out of date once its successor has a write."""
    for log, read in history.of("read"):
        asked, claimed = history.asked(read), 0 if "origin" in read["node"] else read["staleness_ms"]
        age = log.age(read["position"], asked)
        if log.events["dropped"] and (after := history.logs.get(f"temp#{int(log_of(read).split('#')[1]) + 1}")):
            age = max(age, after.age(0, asked))
        if claimed is not None and claimed / 1000 + ROUNDING_S < age:
            yield f"it was at least {age * 1000:.0f} ms out of date: {show(read)}"


def honest_old_version(history: History) -> Iterator[str]:
    """Once a rollout has ended without a reader, and it has had a second to hear so, all the time since counts."""
    for log, read in history.of("read"):
        live = min((time for version, time in log.live_by.items() if version > read["version"]), default=math.inf)
        age, claimed = history.asked(read) - live, read.get("staleness_ms")
        if age > 1 and claimed is not None and claimed / 1000 + ROUNDING_S < age:
            yield f"a newer version had been live for {age * 1000:.0f} ms: {show(read)}"


def goes_on(history: History) -> Iterator[str]:
    """While at most one node is at fault, the other hosts show each saved change within 5 s."""
    for round_ in history.events["round"]:
        faults = round_["faults"]
        if len(faults) < 2 and all(kind in OF_ONE_NODE for kind, _ in faults):
            for log, read in history.of("read"):
                if round_["t0"] < read["t0"] < round_["t1"] and all(read["node"] != node for _, node in faults):
                    if read["table"] != "temp" and log.age(read["position"], read["t0"]) > FRESH_S:
                        yield f"over {FRESH_S} s out of date during {faults}: {show(read)}"


def in_order(history: History) -> Iterator[str]:
    """Each writer's writes are logged in the order of its calls, also if it awaits none."""
    for log in history.logs.values():
        last: dict[str, int] = defaultdict(int)
        for mark in log.by_key[MARK]:
            _, writer, number = mark["tags"]["id"].split()
            if int(number) <= last[writer]:
                yield f"{mark} follows number {last[writer]}"
            last[writer] = int(number)


def heard_once(history: History) -> Iterator[str]:
    """A listener hears each change of its slice once and in order, unless it is told of a switch or a gap."""
    last: dict[tuple[str, int], int | None] = {}
    for log, heard in history.of("heard"):
        after, position = last.get((heard["table"], heard["life"])), heard["position"]
        last[heard["table"], heard["life"]] = position
        if "keys" in heard and after is not None and position <= len(log.changes):
            keys = [change["key"] for change in log.changes[after:position] if change["op"] != "sweep"]
            if heard["keys"].split() != [key for key in keys if holds(heard["slice"], key)]:
                yield f"not the changes since {after}: {show(heard)}"


def serves_reviewed(history: History) -> Iterator[str]:
    """A host with a review, and what is attached to it, serves only versions that the review has passed."""
    passed: dict[tuple[str, str, int], float] = {}
    for review in (each for each in history.events["review"] if not each["vetoed"]):
        passed.setdefault((review["node"], review["table"], review["version"]), review["t1"])
    for log, read in history.of("read"):
        if "embedded" in read["node"] and log.builds:
            if passed.get((read["node"], read["table"], read["version"]), math.inf) > read["t1"]:
                yield f"no review had passed it: {show(read)}"


def true_time(history: History) -> Iterator[str]:
    """All wall clocks are right here, so no tag may go early or stay late."""
    for log, read in history.of("read"):
        if read["time"] < log.time_at(read["position"]):
            yield f"a view's time is before a change that it shows: {show(read)}"
        if (early := read["time"] - history.unix(read["t1"])) > EARLY_S:
            yield f"tags expire {early:.1f} s early: {show(read)}"
        if (late := history.unix(read["t0"]) - read["time"]) > LATE_S:
            yield f"the view's time is {late:.1f} s late: {show(read)}"
        if read["via"].startswith("watch") and read["staleness_ms"] is not None:
            if (late := history.unix(history.asked(read)) - read["staleness_ms"] / 1000 - read["time"]) > LATE_S:
                yield f"a watcher's time is {late:.1f} s later than its staleness admits: {show(read)}"


def true_log_time(history: History) -> Iterator[str]:
    for name, log in history.logs.items():
        if any(old["time"] > new["time"] for old, new in itertools.pairwise(log.changes)):
            yield f"the time of {name} goes back"
    for log, write in history.of("write"):
        if first := write["answer"].get("first"):
            time, sent = log.time_at(first), history.unix(write["t0"])
            if not sent - LATE_S <= time <= math.ceil(history.unix(write["t1"])):
                yield f"sent at {sent:.1f}, it has the time {time}: {show(write)}"


def right_refusals(history: History) -> Iterator[str]:
    """Just the keys outside a host's slice are not held, and only memory that was harmed is called damaged."""
    for read in history.events["read"]:
        if "origin" not in read["node"]:
            parts = [part for part in history.slices(read) if part]
            if not any(all(holds(part, key) for key in read["rows"]) for part in parts):
                yield f"a key outside {parts} was answered: {show(read)}"
            if "lines" in read and read.get("slice", WHOLE) not in parts:
                yield f"a dump of another slice than {parts}: {show(read)}"
    for refusal in history.events["refusal"]:
        error, lasts = refusal["error"], refusal["table"] != "temp"
        if "origin" in refusal["node"]:
            if error == "no_such_table" and lasts:
                yield f"the table exists: {show(refusal)}"
        elif error == "diverged" and history.has_had("rot", refusal):
            pass
        elif error not in ("not_held", "not_ready", "unavailable", "expired"):
            yield f"an unexpected error: {show(refusal)}"
        elif error == "not_held" and lasts:
            if all(part and holds(part, key) for part in history.slices(refusal) for key in refusal["keys"]):
                yield f"the keys are held: {show(refusal)}"


def stays_ready(history: History) -> Iterator[str]:
    """Attached readers go on through their agent's restart, unless it changes the slice."""
    since: dict[tuple[object, ...], float] = {}
    fields = ("node", "via", "life", "table")
    for read in history.events["read"]:
        if read["life"] is not None and read["table"] != "temp" and "origin" not in read["node"]:
            since.setdefault(tuple(map(read.get, fields)), read["t1"])
    for refusal in history.events["refusal"]:
        if since.get(tuple(map(refusal.get, fields)), math.inf) < refusal["t0"] and len({*history.slices(refusal)}) < 2:
            if refusal["error"] == "not_ready" and not history.is_swollen(refusal):
                yield f"it had been ready: {show(refusal)}"
            if refusal["error"] == "expired" and refusal["t1"] - refusal["t0"] < 0.9:
                yield f"a view lasted under a second: {show(refusal)}"


def watches_join_up(history: History) -> Iterator[str]:
    yield from (f"`before` is not what it was last told: {show(event)}" for event in history.events["untold"])


def keeps_to_grants(history: History) -> Iterator[str]:
    for event in history.events["overreach"]:
        if event["status"] < 400:
            yield f"a certificate for another table was served: {show(event)}"


def published_once(history: History) -> Iterator[str]:
    for name, log in history.logs.items():
        ids = Counter(version["id"] for version in log.versions.values() if version["id"])
        yield from (f"{build} of {name} has {count} versions" for build, count in ids.items() if count > 1)
    for log, event in history.of("publish"):
        if event["code"] == 0 and log.versions.get(event["answer"]["version"], {}).get("id") != event["id"]:
            yield f"a published version was lost: {show(event)}"
    for log, event in history.of("rollback"):
        if (version := event["answer"].get("version")) and log.versions[version]["rollback_of"] != event["to"]:
            yield f"a rollback to another version: {show(event)}"


def never_diverges(history: History) -> Iterator[str]:
    """A repair without damage, or a halt without a veto or a rollback, shows that two nodes' rows differ."""
    for status in (each for each in history.events["status"] if not history.has_had("rot", each)):
        yield from (f"{status['node']} repaired {name}" for name, table in status["tables"].items() if table["repairs"])
    mismatches = [each for each in history.events["mismatch"] if not history.has_had("rot", each)]
    yield from (f"{event['node']} logged {event['line']}" for event in mismatches)
    listed = [(listing["log"], v) for listing in history.events["versions"] for v in listing["versions"]]
    stopped = [(name, v) for name, v in listed if v["state"] == "halted"]
    asked = {
        (event["log"], f"replaced by the rollback to version {event['to']}") for event in history.events["rollback"]
    }
    halted = {(name, v["version"]) for name, v in stopped if (name, v["note"]) not in asked}
    halted -= {(review["table"], review["version"]) for review in history.events["review"] if review["vetoed"]}
    yield from (f"version {version} of {name} was halted" for name, version in halted)


def recovers(history: History) -> Iterator[str]:
    yield from (str(event) for event in history.events["stalled"] + history.events["exit"])
    if not history.events["end"]:
        yield "the run did not end"


CHECKS = [
    *(saved_once, whole_states, never_back, honest_staleness, true_time, true_log_time, right_refusals, stays_ready),
    *(watches_join_up, keeps_to_grants, published_once, never_diverges, recovers),
    *(honest_old_version, goes_on, in_order, heard_once, serves_reviewed),
]
