"""Rehearses `bin/rig harder` with TLS on three namespaces, one for each region. Other flags are passed on. Needs root."""

import argparse
import itertools
import os
import subprocess
import sys
from pathlib import Path

from .cluster import add_namespace, sh
from .regions import start_delaying

BIN = Path(__file__).resolve().parent.parent / "bin"


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m audit.harder", description=__doc__, allow_abbrev=False)
    parser.add_argument("--out", type=Path, required=True, help="a new folder for traces and logs")
    parser.add_argument("--round-trip-ms", type=int, default=70, help="between any two regions, or 0 (default: 70)")
    parser.add_argument("--uploaders", type=int, default=3, help="with --placed: 1, 2 or 3 (default: 3)")
    options, flags = parser.parse_known_args()
    if os.getpid() != 1:
        sh(f"'{BIN}/tidemark' --version; '{BIN}/rig' harder --help")  # Builds them while there is a network.
        namespaces = ["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]
        os.execvp("unshare", [*namespaces, *sys.orig_argv])
    sh(
        f"""mount -t tmpfs tmpfs /run; mount -t tmpfs tmpfs /dev/shm
        ip link set lo up; echo 1 >/proc/sys/net/ipv4/ip_forward
        '{BIN}/tidemark' credentials --out /run/pki --shared origin relay table-server subscriber driver=admin+write+publish+read"""
    )
    machines = {f"r{number}": add_namespace(f"r{number}", number) for number in (1, 2, 3)}
    if options.round_trip_ms:
        start_delaying(1, options.round_trip_ms / 2000)
        for sender, receiver in itertools.permutations(machines, 2):
            sh(f"ip rule add iif {sender} to {machines[receiver]} table 7")
    twice = [*machines.values()] * 2
    lists = {"origins": twice[:5], "relays": twice, "fleet": twice[:3], "driver": twice[:1]}
    if "--placed" in flags:
        lists |= {"table-servers": twice, "uploaders": twice[: options.uploaders]}
    rig = [f"{BIN}/rig", "harder", "--pki=/run/pki", *(f"--{k}={','.join(v)}" for k, v in lists.items()), *flags]
    parts = [
        subprocess.Popen(["nsenter", f"--net=/run/netns/{name}", *rig, f"--here={at}", f"--out={options.out / name}"])
        for name, at in machines.items()
    ]
    codes = [part.wait() for part in parts]
    codes.append(subprocess.call([*rig, f"--report={options.out}", f"--round-trip={options.round_trip_ms}ms"]))
    return int(any(codes))


if __name__ == "__main__":
    sys.exit(main())
