"""Rows with deadlines, as docs/reference/expiry.md defines them, and slices, as docs/reference/slices.md does."""

import ctypes
from functools import cache
from typing import Any

from ..model import Change

Row = dict[str, list[Any]] | None  # Each tag's value, and its deadline or None.


def row_of(line: dict[str, Any]) -> dict[str, list[Any]]:
    """Of a change, or a line of an export or a dump."""
    expires = line.get("expires")
    tags = {line["name"]: "0"} if "by" in line else line["tags"]
    return {name: [value, expires.get(name) if isinstance(expires, dict) else expires] for name, value in tags.items()}


def line_of(key: str, row: Row) -> dict[str, Any]:
    if row is None:
        return {"key": key, "deleted": True}
    expires = {name: deadline for name, (_, deadline) in row.items() if deadline}
    return {"key": key, "tags": {name: tag[0] for name, tag in row.items()}} | ({"expires": expires} if expires else {})


def visible(row: Row, time: int) -> Row:
    """An empty row exists, but one whose last tag has expired does not."""
    if not row:
        return row
    return {name: tag for name, tag in row.items() if tag[1] is None or tag[1] > time} or None


def changed(row: Row, change: Change) -> Row:
    row, op = visible(row, change["time"]), change["op"]
    if op == "put":
        return row_of(change)
    if op == "set_tags":
        return (row or {}) | row_of(change)
    if op == "increment":
        value, deadline = (row_of(change) | (row or {}))[change["name"]]
        return (row or {}) | {change["name"]: [str(int(value) + change["by"]), deadline]}
    if op == "remove_tags":
        return row and {name: tag for name, tag in row.items() if name not in change["names"]}
    return None


@cache
def _xxhash() -> ctypes.CDLL:
    library = ctypes.CDLL("libxxhash.so.0")
    library.XXH3_64bits.restype = ctypes.c_uint64
    library.XXH3_64bits.argtypes = [ctypes.c_char_p, ctypes.c_size_t]
    return library


@cache
def holds(part: str, key: str) -> bool:
    index, count = map(int, part.split("/"))
    group: int = _xxhash().XXH3_64bits(key.encode(), len(key.encode())) >> 58
    return group * count // 64 == index
