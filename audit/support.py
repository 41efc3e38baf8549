"""Waiting and asking, for the audits and for the scripts in known-issues."""

import json
import time
from collections.abc import Callable
from http.client import HTTPConnection, HTTPException
from typing import Any, TypeVar

T = TypeVar("T")


def until(condition: Callable[[], T], seconds: float, step: float = 0.2) -> T | None:
    """The first true value of the condition, or None if there is none in time."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if value := condition():
            return value
        time.sleep(step)
    return None


def parsed(text: bytes) -> Any:
    try:
        return json.loads(text)
    except ValueError:
        return {}


def exchange(host: str, port: int, method: str, path: str, body: Any, timeout: float) -> tuple[int, bytes, Any]:
    """Sends one request, once. Gives the status, body and headers, or 0 and the error without a whole answer."""
    connection = HTTPConnection(host, port, timeout=timeout)
    try:
        connection.request(method, path, body if body is None or isinstance(body, bytes) else json.dumps(body).encode())
        response = connection.getresponse()
        return response.status, response.read(), response.headers
    except (OSError, HTTPException) as failure:
        return 0, repr(failure).encode(), {}
    finally:
        connection.close()
