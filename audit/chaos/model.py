"""Rows, changes and deadlines, as the manual defines them. Unlike the audit's other models, it knows `unerase`, and
what an increment does to text or at the limit after a rollback."""

import base64
import json
import zlib
from collections.abc import Sequence
from typing import Any

from ..model import Change
from ..tables.model import holds as _holds

Tags = dict[str, list[Any]]  # Each tag's value, and its deadline or 0.
Row = Tags | None
Brief = Row | str  # The record keeps only a checksum of a long value or a wide row.
Part = Sequence[int]  # A slice's index, and the number of slices.
LARGEST = 2**63 - 1


def holds(part: Part, key: str) -> bool:
    return part[1] == 1 or _holds(f"{part[0]}/{part[1]}", key)


def brief(value: str) -> str:
    return f"#{len(value)}:{zlib.crc32(value.encode())}" if len(value) > 100 else value


def brief_row(row: Row) -> Brief:
    if not row or len(row) <= 40:
        return row
    return f"#{len(row)}:{sum(zlib.crc32(f'{name}={v}@{deadline}'.encode()) for name, (v, deadline) in row.items())}"


def brief_change(change: Change) -> Change:
    return change | {"tags": {name: brief(v) for name, v in change["tags"].items()}} if "tags" in change else change


def tags_of(values: dict[str, str], expires: Any, short: bool = True) -> Tags:
    return {
        name: [brief(value) if short else value, (expires.get(name) if isinstance(expires, dict) else expires) or 0]
        for name, value in values.items()
    }


def recorded(values: dict[str, str] | None, expires: Any) -> Brief:
    """A row of an answer, as the record keeps it."""
    return None if values is None else brief_row(tags_of(values, expires))


def pack(rows: dict[str, Brief]) -> str:
    return base64.b64encode(zlib.compress(json.dumps(rows).encode(), 1)).decode()


def unpack(blob: str) -> dict[str, Any]:
    return dict(json.loads(zlib.decompress(base64.b64decode(blob))))


def shown(row: Row, time: float) -> Row:
    """An empty row exists, but one whose last tag has expired does not."""
    if row:
        for _, deadline in row.values():
            if 0 < deadline <= time:
                return {name: tag for name, tag in row.items() if not 0 < tag[1] <= time} or None
    return row


def fits(row: Row, increment: Change) -> bool:
    value = (shown(row, increment["time"]) or {}).get(increment["name"], ["0"])[0]
    return bool(value.lstrip("-").isdigit() and -LARGEST - 1 <= int(value) + increment["by"] <= LARGEST)


def after(row: Row, change: Change) -> Row:
    op = change["op"]
    if op == "unerase":
        return row
    if op in ("delete", "erase"):
        return None
    if op == "put":
        return tags_of(change["tags"], change.get("expires"))
    row = shown(row, change["time"])
    if op == "set_tags":
        return (row or {}) | tags_of(change["tags"], change.get("expires"))
    if op == "remove_tags":
        return row and {name: tag for name, tag in row.items() if name not in change["names"]}
    name = change["name"]
    value, deadline = (row or {}).get(name) or tags_of({name: "0"}, change.get("expires"))[name]
    count = int(value) if value.lstrip("-").isdigit() else 0
    return (row or {}) | {name: [str(min(LARGEST, count + change["by"])), deadline]}
