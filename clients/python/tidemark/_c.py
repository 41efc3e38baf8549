"""The declarations of tidemark.h."""

import ctypes
import os
from ctypes import POINTER, c_bool, c_char_p, c_int, c_int64, c_size_t, c_uint32, c_uint64, c_void_p
from pathlib import Path

NEVER = UNKNOWN = 2**63 - 1


class Argument(ctypes.Structure):
    """A tidemark_bytes that keeps its Python bytes alive."""

    _fields_ = [("data", c_char_p), ("size", c_size_t)]


class Result(ctypes.Structure):
    """A tidemark_bytes that the library owns."""

    _fields_ = [("data", c_void_p), ("size", c_size_t)]

    def copy(self) -> bytes:
        return ctypes.string_at(self.data, self.size)


class Row(ctypes.Structure):
    _fields_ = [("exists", c_bool), ("size", c_uint32), ("offset", c_uint64), ("opening", c_uint64)]


class Tag(ctypes.Structure):
    _fields_ = [("name", Result), ("value", Result), ("deadline", c_int64), ("index", c_size_t)]


class Tags(ctypes.Structure):
    _fields_ = [("items", POINTER(Tag)), ("count", c_size_t)]


class Entry(ctypes.Structure):
    _fields_ = [("key", Result), ("row", Row)]


class Entries(ctypes.Structure):
    _fields_ = [("items", POINTER(Entry)), ("count", c_size_t)]


def _load() -> ctypes.PyDLL:
    checkout = Path(__file__).resolve().parent / "../../c/libtidemark.so"
    path = os.environ.get("TIDEMARK_LIBRARY") or (str(checkout) if checkout.exists() else checkout.name)
    try:
        # Calls are too short to give up the interpreter's lock for.
        return ctypes.PyDLL(path, use_errno=True)
    except OSError as error:
        raise ImportError(f"{error}: run make in clients/c, or set TIDEMARK_LIBRARY to the library's path") from None


library = _load()


def _declare(name: str, result: type | None, *arguments: type) -> None:
    function = getattr(library, "tidemark_" + name)
    function.restype = result
    function.argtypes = arguments


_declare("message", c_char_p, c_int)
_declare("attach", c_int, c_char_p, c_char_p, POINTER(c_void_p))
_declare("detach", None, c_void_p)
_declare("view_new", c_void_p, c_void_p)
_declare("view_open", c_int, c_void_p)
_declare("view_free", None, c_void_p)
_declare("version", c_int64, c_void_p)
_declare("position", c_int64, c_void_p)
_declare("time", c_int64, c_void_p)
_declare("staleness_ms", c_int64, c_void_p)
_declare("get", c_int, c_void_p, c_char_p, c_size_t, POINTER(Row))
_declare("get_all", c_int, c_void_p, POINTER(Argument), c_size_t, POINTER(Row))
_declare("read", c_int, c_void_p, POINTER(Row), POINTER(Tags))
_declare("matcher_new", c_int, POINTER(Argument), c_size_t, POINTER(c_void_p))
_declare("matcher_free", None, c_void_p)
_declare("match", c_int, c_void_p, POINTER(Row), c_void_p, POINTER(Tags))
_declare("floats", ctypes.c_ssize_t, Result, c_void_p, c_size_t)
_declare("scan", c_int, c_void_p, c_uint32, POINTER(Entries))
_declare("slice", c_int, c_char_p, c_size_t, c_int)
