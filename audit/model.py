"""What a change does to a table, as docs/reference/changes.md defines it, and digests that stand for long answers."""

import hashlib
import json
from typing import Any, Iterable

Change = dict[str, Any]
Tags = dict[str, str]
Table = dict[str, Tags]

MARK = "last-write"  # Every write begins by naming itself in this row,
TOTAL = "total"  # and ends by incrementing this one, which nothing resets.
BUILD = "build"  # Every build names itself in this row.
TEXT = "text"  # Its tag `word` is never a number.
FIXED_KEYS = [MARK, TOTAL, BUILD, TEXT]


def apply(table: Table, change: Change) -> None:
    """Rows are replaced and never altered, so tables may share them."""
    key, op = change["key"], change["op"]
    row = table.get(key, {})
    if op == "put":
        table[key] = change["tags"]
    elif op in ("delete", "erase"):
        table.pop(key, None)
    elif op == "set_tags":
        table[key] = row | change["tags"]
    elif op == "increment":
        table[key] = row | {change["name"]: str(int(row.get(change["name"], "0")) + change["by"])}
    elif key in table:
        table[key] = {name: value for name, value in row.items() if name not in change["names"]}


def lacks(stamp: dict[str, Any], position: int, change: Change) -> bool:
    """Whether a build with this stamp does not hold the change."""
    if stamp["offsets"] and "source" in change:
        return bool(change["offset"] > stamp["offsets"][change["source"]])
    return bool(position > stamp["at"])


def corrected(built: Tags | None, changes: list[tuple[Change, bool]]) -> Tags | None:
    """A row that a job altered, after changes that are each marked as held by its build or not.

    The row is what the log alone makes of it. Only the tags that no lacking change has decided are the build's."""
    key = changes[0][0]["key"]
    logged: Table = {}
    own: Table = {key: built or {}}
    replaced, deleted, exists = False, False, built is not None
    from_log: dict[str, bool] = {}
    counting: list[Change] = []
    for change, held in changes:
        apply(logged, change)
        if change["op"] != "remove_tags":
            deleted = not held and change["op"] in ("delete", "erase")
            exists = built is not None or not held
        if change["op"] in ("put", "delete", "erase"):
            replaced, from_log, counting = not held, {}, []
        elif change["op"] != "increment":
            names = change.get("tags", change.get("names", ()))
            from_log |= dict.fromkeys(names, not held)
            counting = [earlier for earlier in counting if earlier["name"] not in names]
        elif not held:
            counting.append(change)
    for change in counting:
        apply(own, change)
    row = {name: value for name, value in own[key].items() if not from_log.get(name, replaced)}
    row |= {name: value for name, value in logged.get(key, {}).items() if from_log.get(name, replaced)}
    return row if exists and not deleted else None


def text_hash(text: str) -> int:
    return int.from_bytes(hashlib.md5(text.encode()).digest()[:5])


def row_hash(key: str, tags: Tags | None) -> int:
    """A table's digest is the sum of these. App.java computes the same."""
    return 0 if tags is None else text_hash(key + json.dumps(tags, sort_keys=True, separators=(",", ":")))


def log_hash(changes: Iterable[Change]) -> int:
    """Of what the writers sent. The origins add each change's position, time and writer."""
    added = {"position": 0, "time": 0, "writer": None}
    return text_hash(json.dumps([{**change, **added} for change in changes], sort_keys=True))
