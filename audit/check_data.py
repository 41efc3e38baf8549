"""Checks of what was saved and what was shown. Each yields a line for every broken promise that it finds."""

import itertools
from collections import Counter, defaultdict
from operator import itemgetter
from typing import Iterator

from .history import History, brief
from .model import Table, apply, corrected, lacks, log_hash, row_hash
from .record import Event
from .writers import CLERK, NAMED, SOURCES


def saved_once(history: History) -> Iterator[str]:
    if history.broken:
        yield history.broken
    for write_id, firsts in history.firsts.items():
        if len(firsts) > 1:
            yield f"write {write_id} is at each of {sorted(firsts)}"
    for ack in history.acks:
        if ack["last"] - ack["first"] + 1 != len(history.writes[ack["id"]]["changes"]):
            yield f"not one position for each change: {brief(ack)}"
    for log in history.events["log"]:
        if log["digest"] != log_hash(history.log[log["after"] : log["through"]]):
            yield f"an origin's log is not what was written: {brief(log)}"
    for end in history.events["end"]:
        if end["position"] != len(history.log):
            yield f"the head is {end['position']}, but the saved writes end at {len(history.log)}"


def right_writers(history: History) -> Iterator[str]:
    """The Java `Writer` has a generated id, which names nobody. Nor does a write from before an upgrade's end."""
    upgrades = history.events["run"][0]["scenario"].startswith("upgrade")
    for log in history.events["log"]:
        senders = history.senders[log["after"] : log["through"]]
        for position, (sender, named) in enumerate(zip(senders, log["writers"]), log["after"] + 1):
            if named != (sender if sender in (*NAMED, *SOURCES, CLERK) else None) and not (upgrades and named is None):
                yield f"{sender} sent change {position}, but the log names {named}: {brief(log)}"


def right_answers(history: History) -> Iterator[str]:
    for answer in history.events["answer"]:
        expected = None if history.writes[answer["id"]]["valid"] else "not_a_number"
        if answer.get("error") not in (expected, "UnavailableException"):
            yield f"expected {expected or 'positions'}: {brief(answer)}"
    for probe in history.events["probe"]:
        if probe.get("error") != probe["expected"]:
            yield f"a wrong answer to an empty, reused or skipped number: {brief(probe)}"
    answered = {answer["id"] for answer in history.events["answer"]}
    for write_id, write in history.writes.items():
        if not write["valid"] and write_id in history.firsts:
            yield f"write {write_id} increments text, and was saved"
        if write_id not in answered and history.events["end"]:
            yield f"write {write_id} was never answered"


def in_order(history: History) -> Iterator[str]:
    acknowledged = {ack["id"] for ack in history.acks}
    previous: dict[str, int] = defaultdict(int)
    for write_id, write in history.writes.items():
        first = min(history.firsts.get(write_id, [0]))
        if first and first <= history.head_at(write["t1"]):
            yield f"write {write_id} is at {first}, which was taken before it was sent"
        if write_id in acknowledged:
            if first < previous[write["writer"]]:
                yield f"write {write_id} is at {first}, before its writer's previous one"
            previous[write["writer"]] = first
    for event in history.events["cut"] + [r for r in history.events["read"] if r["node"].startswith("origin")]:
        if event["position"] < history.head_at(event["t0"]):
            yield f"an origin left out changes up to {history.head_at(event['t0'])}, saved earlier: {brief(event)}"


def whole_states(history: History) -> Iterator[str]:
    by_build: dict[str, list[Event]] = defaultdict(list)
    for read in history.events["read"] + history.events["export"] + history.events["backup"]:
        build = history.build_of(read["version"])
        if build and read["position"] in history.ends:
            by_build[build].append(read)
        elif history.events["end"] or (build and read["position"] < len(history.log)):  # Else the record is cut short.
            yield f"no such version, or not the end of a write: {brief(read)}"
    for build, reads in by_build.items():
        yield from _replay(history, history.builds[build], sorted(reads, key=itemgetter("position")))


def _past_seam(history: History, build: Event) -> tuple[Table, int]:
    """A build's table at the end of the log that its job read, and that position.

    A row that the job only copied must be the live one, so the model for it looks at neither build nor stamp."""
    table: Table = dict(build["table"])
    read = build["stamp"].get("read", {"after": 0, "through": 0})
    by_key: dict[str, list[tuple[Event, bool]]] = defaultdict(list)
    for position, change in enumerate(history.log[read["after"] : read["through"]], read["after"] + 1):
        by_key[change["key"]].append((change, not lacks(build["stamp"], position, change)))
    for key, changes in by_key.items():
        built = table.pop(key, None)
        row = read["copied"][key] if key in read["copied"] else corrected(built, changes)
        if row is not None:
            table[key] = row
        for change, _ in changes if key in read["copied"] else ():
            apply(table, change)
    return table, read["through"]


def _replay(history: History, build: Event, reads: list[Event]) -> Iterator[str]:
    """Rolls one build forward through the log, and compares each read as its position is reached."""
    table, settled = _past_seam(history, build)
    hashes: dict[str, int] = {}
    unhashed, position = set(table), 0
    erased: set[str] = set()  # Their rows hold only what was logged since, whatever the build has or its stamp says.
    for read in reads:
        for position, change in enumerate(history.log[position : read["position"]], position + 1):
            if change["op"] == "erase":
                erased.add(change["key"])
            if change["key"] in erased or (position > settled and lacks(build["stamp"], position, change)):
                apply(table, change)
                unhashed.add(change["key"])
        for key, tags in read.get("rows", {}).items():
            if tags != table.get(key):
                yield f"row {key} is {tags}, not {table.get(key)}: {brief(read)}"
        if "digest" in read:
            hashes |= {key: row_hash(key, table.get(key)) for key in unhashed}
            unhashed.clear()
            if (read["digest"], read["count"]) != (sum(hashes.values()), len(table)):
                yield f"the table is not the model's, which has {len(table)} rows: {brief(read)}"


def exact_backups(history: History) -> Iterator[str]:
    """Its rows are for `whole_states`. Here, each source and named writer stands where it did at that position."""
    for backup in history.events["backup"]:
        position = backup["position"]
        if backup["node"] == "origins" and position < history.head_at(backup["t0"]):
            yield f"it is not of the head: {brief(backup)}"
        offsets = {change["source"]: change["offset"] for change in history.log[:position] if "source" in change}
        for name in SOURCES:
            if position <= len(history.log) and backup["offsets"].get(name) != offsets.get(name):
                yield f"{name} stood at {offsets.get(name)}: {brief(backup)}"
        for write_id, firsts in history.firsts.items():
            name, number = write_id.split(".")  # Numbers that empty writes filled may fall on either side.
            if name in NAMED and (min(firsts) <= position) != (int(number) <= backup["numbers"].get(name, 0)):
                yield f"its rows and its writers disagree on write {write_id}: {brief(backup)}"


def keeps_stored(history: History) -> Iterator[str]:
    for upgrade in history.events["upgraded"]:
        if upgrade["before"] != upgrade["after"]:
            yield f"the origins' versions or cuts changed in the upgrade: {brief(upgrade)}"


def never_back(history: History) -> Iterator[str]:
    for reads in history.by_process("read").values():
        highest = {"version": 0, "position": 0}
        moments = [(read[time], time, read) for read in reads if read["version"] for time in ("t0", "t1")]
        for _, time, read in sorted(moments, key=itemgetter(0, 1)):
            if time == "t1":
                highest = {name: max(value, read[name]) for name, value in highest.items()}
            elif any(read[name] < value for name, value in highest.items()):
                yield f"the process had already shown {highest}: {brief(read)}"


def heard_once(history: History) -> Iterator[str]:
    """A listener hears every change in order. Only after a switch or a gap may it miss some."""
    for heard in history.by_process("heard").values():
        for before, event in itertools.pairwise(heard):
            if "keys" in event and event["position"] <= len(history.log):
                keys = event["keys"].split()
                after = event["position"] - len(keys)
                if keys != [change["key"] for change in history.log[after : event["position"]]]:
                    yield f"these are not the log's changes: {brief(event)}"
                if before["position"] not in (None, after):
                    yield f"{len(keys)} changes do not follow position {before['position']}: {brief(event)}"


def published_once(history: History) -> Iterator[str]:
    listings = history.events["versions"]
    for listed in itertools.chain(*(listing["versions"] for listing in listings)):
        if any(listed[name] != history.versions[listed["version"]][name] for name in ("id", "rollback_of")):
            yield f"a version's number was used twice: {listed}"
    counts = Counter(version["id"] for version in history.versions.values() if version["id"])
    for build, count in counts.items():
        if count > (0 if build.startswith("duplicate") else 1):
            yield f"{build} was published {count} times"
    for publish in history.events["publish"]:
        if publish["code"] == 0 and history.build_of(publish["answer"]["version"]) != publish["id"]:
            yield f"the version is another build's: {brief(publish)}"
    for rollback in history.events["rollback"]:
        first, again = (answer.get("version") for answer in rollback["answers"])
        if first and (first != again or history.build_of(first) not in (history.build_of(rollback["to"]), None)):
            yield f"a rollback was not to its target, or was made twice: {brief(rollback)}"
    for number, version in history.versions.items():
        if version.get("state") == "halted" and (history.build_of(number) or "").startswith("good"):
            yield f"a good build was halted: {version}"
    for events in history.by_process("veto", "read").values():
        vetoed = {event["version"] for event in events if event["kind"] == "veto"}
        for read in events:
            if read["kind"] == "read" and read["version"] in vetoed:
                yield f"it vetoed this version: {brief(read)}"
