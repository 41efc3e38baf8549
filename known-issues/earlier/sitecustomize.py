"""Takes the changelog's steps to upgrade for a script that was written for release 0.4.1, and changes none of its checks.

    PYTHONPATH=known-issues/earlier python3 SCRIPT

It is only for a script that cannot reach its trigger without them, and proves nothing about these refusals themselves.
"""

import http.client
import json
import subprocess
from typing import Any

_request, _getresponse = http.client.HTTPConnection.request, http.client.HTTPConnection.getresponse
_popen: Any = subprocess.Popen.__init__
_under_way: dict[str, str] = {}


def request(self: Any, method: str, url: str, *rest: Any, **named: Any) -> None:
    if method == "POST" and url.startswith(("/v1/origins/add", "/v1/origins/remove", "/v1/adopt")):
        url += "?&"["?" in url] + ("force=true" if "origins" in url else "give_up=true")
    self.last_request = method, url, rest, named
    _request(self, method, _under_way.get(url, url), *rest, **named)


def getresponse(self: Any) -> http.client.HTTPResponse:
    """An order that needs a ticket is sent to the URL that it is offered, for as long as it gets 202."""
    response = _getresponse(self)
    method, url, rest, named = getattr(self, "last_request", ("", "", (), {}))
    if response.status == 428:
        _under_way[url] = "/" + json.load(response)["url"].split("/", 3)[3]
        _request(self, method, _under_way[url], *rest, **named)
        response = _getresponse(self)
    if response.status != 202:
        _under_way.pop(url, None)
    return response


def upgraded(words: list[str]) -> list[str]:
    if words[1:3] in (["origins", "add"], ["origins", "remove"]) and "--force" not in words:
        return [*words, "--force"]
    if words[1] == "adopt" and "--give-up" not in words:
        return [*words, "--give-up"]
    if words[1] == "restore" and "--from" in words and not {"--erasures", "--only-erasures"} & set(words):
        return [*words, "--erasures", words[words.index("--from") + 1]]
    if words[1:3] == ["credentials", "--out"] and len(words) == 4:
        return [*words, "--shared"]
    return words


def popen(self: Any, args: Any, *rest: Any, **named: Any) -> None:
    if isinstance(args, (list, tuple)) and len(args) > 1 and str(args[0]).endswith("bin/tidemark"):
        args = upgraded([str(word) for word in args])
    _popen(self, args, *rest, **named)


setattr(http.client.HTTPConnection, "request", request)
setattr(http.client.HTTPConnection, "getresponse", getresponse)
setattr(subprocess.Popen, "__init__", popen)
