"""The HTTP and Redis clients. Each request has a connection of its own, and is never sent twice."""

import json
import socket
from typing import Any, BinaryIO

from .support import exchange

HTTP_PORT = 7402
REDIS_PORT = 7403


def request_lines(host: str, line: str, body: Any = None, timeout: float = 2) -> tuple[int, list[Any], str | None]:
    """Sends a request such as `GET /v1/dump`. Gives the status (0 without a whole answer), JSON lines and version."""
    method, path = line.split()
    status, text, headers = exchange(host, HTTP_PORT, method, path, body, timeout)
    return status, [json.loads(line) for line in text.splitlines()] if status else [], headers.get("Tidemark-Version")


def request(host: str, line: str, body: Any = None, timeout: float = 2) -> tuple[int, dict[str, Any]]:
    status, lines, _ = request_lines(host, line, body, timeout)
    return status, lines[0] if lines else {}


def transaction(host: str, commands: list[str]) -> Any:
    """Runs Redis commands in MULTI and EXEC. Gives the replies, an error's text, or None without a whole answer."""
    script = [command.split() for command in ["MULTI", *commands, "EXEC"]]
    text = "".join(f"*{len(words)}\r\n" + "".join(f"${len(w)}\r\n{w}\r\n" for w in words) for words in script)
    try:
        with socket.create_connection((host, REDIS_PORT), timeout=2) as connection, connection.makefile("rb") as stream:
            connection.sendall(text.encode())
            return [_reply(stream) for _ in script][-1]
    except OSError:
        return None


def _reply(stream: BinaryIO) -> Any:
    line = stream.readline().decode()
    if not line.endswith("\r\n"):
        raise ConnectionError("the reply was cut off")
    if line[0] == "*":
        return [_reply(stream) for _ in range(int(line[1:]))]
    if line[0] == "$":
        return stream.read(int(line[1:]) + 2)[:-2].decode()
    return line[1:-2]
