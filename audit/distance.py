"""Delays and loses the packets that are routed to a TUN device, and hands them back. It needs no netem."""

import fcntl
import os
import random
import select
import struct
import sys
import time
from collections import deque

DEVICE = "distance"
ONE_WAY_S = 0.1
LOSS = 0.001
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000


def main() -> None:
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH22x", DEVICE.encode(), IFF_TUN | IFF_NO_PI))
    rng = random.Random(sys.argv[1])
    under_way: deque[tuple[float, bytes]] = deque()
    while True:
        wait = max(0, under_way[0][0] - time.monotonic()) if under_way else None
        if select.select([tun], [], [], wait)[0]:
            packet = os.read(tun, 65536)
            if rng.random() >= LOSS:
                under_way.append((time.monotonic() + ONE_WAY_S, packet))
        while under_way and under_way[0][0] <= time.monotonic():
            os.write(tun, under_way.popleft()[1])


if __name__ == "__main__":
    main()
