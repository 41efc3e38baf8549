"""Reads, in place, the tables that `tidemark subscriber --share DIR` keeps. See docs/attaching.md.

Keys and names are bytes, or text that stands for its UTF-8 bytes. Rows are copies, which outlive their view.
"""

from __future__ import annotations

import ctypes
import os
import threading
from collections.abc import Iterable, Iterator
from typing import Any, TypeVar

from . import _c
from ._c import library as _library

SHARDS = 4096


class Error(Exception):
    """A read that has no answer. It never means that there is no row."""


class NotReadyError(Error):
    """The agent shares no such table now."""


class NotHeldError(Error):
    """The key is outside this host's slice."""


class ViewExpiredError(Error):
    """The view is closed, or was held too long. Open another."""


class DivergedError(Error):
    """This part of the table is damaged, and awaits repair."""


class IncompatibleError(Error):
    """The file is no table, or is of another layout or boot."""


_ERRORS = {
    1: NotReadyError,
    2: NotHeldError,
    3: ViewExpiredError,
    4: DivergedError,
    5: IncompatibleError,
    6: ValueError,
}


def _check(status: int) -> None:
    if status in _ERRORS:
        raise _ERRORS[status](_library.tidemark_message(status).decode())
    if status:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def _bytes(text: bytes | str) -> bytes:
    return text.encode() if isinstance(text, str) else text


def _arguments(texts: Iterable[bytes | str]) -> ctypes.Array[_c.Argument]:
    if isinstance(texts, (bytes, str)):
        raise TypeError("expected a list of keys or names, not one")
    items = [_c.Argument(item, len(item)) for item in map(_bytes, texts)]
    return (_c.Argument * len(items))(*items)


_V = TypeVar("_V")


class _ByName(dict[bytes, _V]):
    """Its keys are bytes, and can be looked up as text too."""

    def _key(self, name: Any) -> Any:
        return name if super().__contains__(name) else _bytes(name)

    def __getitem__(self, name: bytes | str) -> _V:
        return super().__getitem__(self._key(name))

    def __contains__(self, name: object) -> bool:
        return super().__contains__(self._key(name))

    def get(self, name: bytes | str, default: Any = None) -> Any:
        return super().get(self._key(name), default)


class Row(_ByName[bytes]):
    """Values by name. `deadlines` has the Unix second from which a tag is gone, for those that have one."""

    def __init__(self) -> None:
        super().__init__()
        self.deadlines = _ByName[int]()


class _Owner:
    """Owns something of the library's, which a copy would free twice."""

    _handle: int | None = None

    def _take(self) -> int | None:
        """Forgets it before it is freed, as a forked child collects what the other threads held."""
        handle, self._handle = self._handle, None
        return handle

    def __reduce__(self) -> str:
        raise TypeError(f"a {type(self).__name__} cannot be copied or pickled")


class Matcher(_Owner):
    """Names to look for, which must differ. Keep it for many rows."""

    def __init__(self, names: Iterable[bytes | str]) -> None:
        arguments = _arguments(names)
        handle = ctypes.c_void_p()
        _check(_library.tidemark_matcher_new(arguments, len(arguments), handle))
        self._count = len(arguments)
        self._handle = handle.value

    def __del__(self) -> None:
        _library.tidemark_matcher_free(self._take())


class View(_Owner):
    """One whole state of a table, for about 10 seconds and one thread at a time. `Table.view` makes it."""

    def __init__(self, table: Table, handle: int) -> None:
        self._table = table  # Its collection would close it.
        self._handle = handle
        _check(_library.tidemark_view_open(handle))
        self.version: int = _library.tidemark_version(handle)
        self.position: int = _library.tidemark_position(handle)

    @property
    def staleness_ms(self) -> int | None:
        """How far behind the view may be by now, or None if that is unknown."""
        staleness: int = _library.tidemark_staleness_ms(self._open())
        return None if staleness == _c.UNKNOWN else staleness

    @property
    def time(self) -> int:
        """The Unix second by which the view hides expired tags and rows."""
        return int(_library.tidemark_time(self._open()))

    def get(self, key: bytes | str, matcher: Matcher | None = None) -> Row | None:
        """The key's row, or None. With a matcher, it has only the tags that match."""
        key = _bytes(key)
        row = _c.Row()
        _check(_library.tidemark_get(self._open(), key, len(key), row))
        return self._copy(row, matcher) if row.exists else None

    def get_all(self, keys: Iterable[bytes | str], matcher: Matcher | None = None) -> list[Row | None]:
        """As `get`, for many keys. If one fails, all do."""
        arguments = _arguments(keys)
        rows = (_c.Row * len(arguments))()
        _check(_library.tidemark_get_all(self._open(), arguments, len(arguments), rows))
        return [self._copy(row, matcher) if row.exists else None for row in rows]

    def floats(self, key: bytes | str, matcher: Matcher, into: Any) -> int | None:
        """How many floats the key's packed tag holds. If they fit, it copies them into a buffer of 32-bit floats.

        The matcher has only that tag's name. None if there is no such row or tag, or its length is no multiple of four.
        """
        room = memoryview(into)
        if room.format not in ("f", "<f") or matcher._count != 1:
            raise ValueError("expected a matcher of one name, and a buffer such as array('f') or NumPy's float32")
        key = _bytes(key)
        row, tags = _c.Row(), _c.Tags()
        _check(_library.tidemark_get(self._open(), key, len(key), row))
        if row.exists:
            _check(_library.tidemark_match(self._open(), row, matcher._handle, tags))
        if not tags.count:
            return None
        start = ctypes.byref(ctypes.c_char.from_buffer(room)) if room.nbytes else None
        count: int = _library.tidemark_floats(tags.items[0].value, start, room.nbytes // 4)
        return None if count < 0 else count

    def scan(self, shard: int, matcher: Matcher | None = None) -> list[tuple[bytes, Row]]:
        """The keys and rows of one shard."""
        if not 0 <= shard < SHARDS:
            raise ValueError(f"shards are numbered from 0 to {SHARDS - 1}")
        entries = _c.Entries()
        _check(_library.tidemark_scan(self._open(), shard, entries))
        return [(entry.key.copy(), self._copy(entry.row, matcher)) for entry in entries.items[: entries.count]]

    def _copy(self, found: _c.Row, matcher: Matcher | None) -> Row:
        tags = _c.Tags()
        if matcher is None:
            _check(_library.tidemark_read(self._open(), found, tags))
        else:
            _check(_library.tidemark_match(self._open(), found, matcher._handle, tags))
        row = Row()
        for tag in tags.items[: tags.count]:
            name = tag.name.copy()
            row[name] = tag.value.copy()
            if tag.deadline != _c.NEVER:
                row.deadlines[name] = tag.deadline
        return row

    def _open(self) -> int:
        if self._handle is None:
            raise ViewExpiredError("the view is closed")
        return self._handle

    def close(self) -> None:
        _library.tidemark_view_free(self._take())

    __del__ = close

    def __enter__(self) -> View:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Table(_Owner):
    """A table that an agent shares. Safe on any thread."""

    # Reentrant, as a collection can close one table while another holds it. No child inherits it from another thread.
    _lock = threading.RLock()
    os.register_at_fork(before=_lock.acquire, after_in_parent=_lock.release, after_in_child=_lock.release)

    def __init__(self, folder: str | os.PathLike[str], name: str) -> None:
        if "\0" in os.fsdecode(folder) + name:
            raise ValueError("embedded null byte")
        handle = ctypes.c_void_p()
        _check(_library.tidemark_attach(os.fsencode(folder), name.encode(), handle))
        self._handle = handle.value

    def view(self) -> View:
        """Opens a view of the newest state."""
        with self._lock:
            if self._handle is None:
                raise NotReadyError("the table is closed")
            handle = _library.tidemark_view_new(self._handle)
        if handle is None:
            raise MemoryError
        return View(self, handle)

    def scan(self, matcher: Matcher | None = None) -> Iterator[tuple[bytes, Row]]:
        """Every key and row that this host holds. Each shard comes from a view of its own."""
        for shard in range(SHARDS):
            try:
                with self.view() as view:
                    rows = view.scan(shard, matcher)
            except NotHeldError:
                continue
            yield from rows

    def close(self) -> None:
        """Lets go of the table's memory. Its views expire."""
        with self._lock:
            _library.tidemark_detach(self._take())

    __del__ = close

    def __enter__(self) -> Table:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def attach(folder: str | os.PathLike[str], table: str = "default") -> Table:
    """Attaches to a table. It need not be there yet: each view looks again."""
    return Table(folder, table)


def slice_of(key: bytes | str, count: int) -> int:
    """Which of so many slices holds the key, from 0."""
    if not 1 <= count <= 64:
        raise ValueError(f"a table can be cut into 1 to 64 slices, not {count}")
    data = _bytes(key)
    return int(_c.library.tidemark_slice(data, len(data), count))
