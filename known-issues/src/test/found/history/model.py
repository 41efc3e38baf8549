"""Rows, changes, deadlines and slices as the documents state them. A row is {name: [value, deadline or 0]}, or None."""
import ctypes, functools, re, zlib

_xxh = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
_xxh.restype, _xxh.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]


@functools.cache
def group(key):
    return _xxh(key.encode(), len(key.encode())) >> 58


def holds(part, key):
    return group(key) * part[1] // 64 == part[0]


def row_of(tags, expires):
    """The record keeps only a checksum of a very long value."""
    if tags is None:
        return None
    return {
        n: [
            v if len(v) < 5000 else f"#{zlib.crc32(v.encode())}",
            (expires.get(n) if isinstance(expires, dict) else expires) or 0,
        ]
        for n, v in tags.items()
    }


def shown(row, time):
    if row and any(0 < d <= time for _, d in row.values()):
        return {n: x for n, x in row.items() if not 0 < x[1] <= time} or None
    return row


def fits(row, c):
    v = (shown(row, c["time"]) or {}).get(c["name"], ["0"])[0]
    return bool(re.fullmatch(r"-?\d+", v)) and -(2**63) <= int(v) + c["by"] < 2**63


def after(row, c):
    """The row after a logged change, or after a build's `edit`, which acts as a write at its cut."""
    op = c["op"]
    if op == "unerase":
        return row
    if op in ("delete", "erase"):
        return None
    if op == "put":
        return row_of(c["tags"], c.get("expires"))
    row = shown(row, c["time"])
    if op == "edit":
        if "whole" in c:
            return c["whole"]
        return (
            None
            if row is None and not c["set"] and not c["creates"]
            else {n: x for n, x in (row or {}).items() if n not in c["names"]} | c["set"]
        )
    if op == "set_tags":
        return (row or {}) | row_of(c["tags"], c.get("expires"))
    if op == "remove_tags":
        return row and {n: x for n, x in row.items() if n not in c["names"]}
    v, d = (row or {}).get(c["name"]) or row_of({c["name"]: "0"}, c.get("expires"))[c["name"]]
    return (row or {}) | {c["name"]: [str(int(v) + c["by"]) if re.fullmatch(r"-?\d+", v) else f"{v}+{c['by']}", d]}
