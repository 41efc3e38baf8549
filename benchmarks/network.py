"""The reference network, as the rig makes it: a namespace for each node, behind a capped link. It needs root."""

import ctypes
import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

SUBSCRIBER_MBIT = 200
SERVER_MBIT = 1000


def run(*commands: str) -> None:
    for command in commands:
        subprocess.run(command.split(), check=True)


def isolate() -> None:
    """Moves this process into a network of its own, which ends with it. Call it before starting any thread."""
    Path("/run/netns").mkdir(parents=True, exist_ok=True)
    mark = f"ISOLATED_{os.getpid()}"
    if mark not in os.environ:
        words = Path("/proc/self/cmdline").read_text().split("\0")[:-1]
        os.execvpe("unshare", ["unshare", "--net", "--mount", *words], os.environ | {mark: "1"})
    run(
        "mount -t tmpfs none /run/netns",
        "ip link set lo up",
        "ip link add hub address 02:00:00:00:00:01 type bridge",
        "ip address add 10.0.0.1/16 dev hub",
        "ip link set hub up",
    )


def address(number: int) -> str:
    return f"10.0.1.{number + 1}"


def add_host(name: str, number: int) -> None:
    run(
        f"ip netns add {name}",
        f"ip link add {name} type veth peer name eth0 netns {name}",
        f"ip link set {name} master hub addrgenmode none up",
        f"ip -netns {name} link set lo up",
        f"ip -netns {name} address add {address(number)}/16 dev eth0",
        f"ip -netns {name} link set eth0 addrgenmode none up",
    )


@contextmanager
def inside(name: str) -> Iterator[None]:
    """Sockets that are opened meanwhile are that host's own."""
    with Path("/proc/thread-self/ns/net").open() as outside, Path("/run/netns", name).open() as host:
        enter(host.fileno())
        try:
            yield
        finally:
            enter(outside.fileno())


def enter(namespace: int) -> None:
    if ctypes.CDLL(None, use_errno=True).setns(namespace, 0) != 0:
        raise OSError(ctypes.get_errno(), "setns")


def shape(name: str, verb: str, queue: str = "") -> None:
    run(f"tc qdisc {verb} dev {name} root {queue}", f"tc -netns {name} qdisc {verb} dev eth0 root {queue}")


@contextmanager
def capped(mbits: dict[str, int]) -> Iterator[None]:
    """Caps these hosts' links, each way, for a while."""
    for name, mbit in mbits.items():
        shape(name, "add", f"tbf rate {mbit}mbit burst {mbit * 625} latency 50ms")
    yield
    for name in mbits:
        shape(name, "delete")
