"""Drops and resets packets between nodes. A node's own connections carry its group id as their mark."""

import itertools
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

from .node import Node

Flow = tuple[list[Node], list[Node]]  # Senders and receivers. With no receivers, it means answers to clients.
_numbers = itertools.count()


def _nft(text: str) -> None:
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=text)


def _add_table(name: str, priority: int, rules: list[str]) -> None:
    _nft(
        "\n".join([f"table ip {name} {{ chain o {{ type filter hook output priority {priority};", *rules, "}", "}", ""])
    )


def prepare(nodes: list[Node]) -> None:
    subprocess.run("ip link set lo up".split(), check=True)
    _add_table("marks", 0, [f"meta skgid {node.gid} ct direction original ct mark set {node.gid}" for node in nodes])


def narrow(origins: list[Node], rate: str) -> None:
    lines = ["ip link set lo mtu 1500", "tc qdisc add dev lo root handle 1: htb"]
    lines += [f"tc class add dev lo parent 1: classid 1:1 htb rate {rate}"]
    match = "tc filter add dev lo parent 1: protocol ip u32 match ip sport"
    for line in lines + [f"{match} {origin.port} 0xffff flowid 1:1" for origin in origins]:
        subprocess.run(line.split(), check=True)


def _ports(nodes: list[Node]) -> str:
    return "{" + ",".join(f"{node.port},{node.port + 2}" for node in nodes) + "}"


def _marks(nodes: list[Node]) -> str:
    return "{" + ",".join(str(node.gid) for node in nodes) + "}" if nodes else "0"


@contextmanager
def blocked(flows: list[Flow], verdict: str = "drop") -> Iterator[None]:
    name, rules = f"f{next(_numbers)}", []
    for senders, receivers in flows:
        if receivers:
            rules.append(f"ct mark {_marks(senders)} ct direction original tcp dport {_ports(receivers)} {verdict}")
        rules.append(f"ct mark {_marks(receivers)} ct direction reply tcp sport {_ports(senders)} {verdict}")
    _add_table(name, 10, rules)
    try:
        yield
    finally:
        _nft(f"delete table ip {name}\n")
