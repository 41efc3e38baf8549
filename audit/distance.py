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
LOSS = 0.001
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000


def main() -> None:
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH22x", DEVICE.encode(), IFF_TUN | IFF_NO_PI))
    rng, delay = random.Random(sys.argv[1]), float(sys.argv[2])
    under_way: deque[tuple[float, bytes]] = deque()
    while True:
        wait = max(0, under_way[0][0] - time.monotonic()) if under_way else None
        if select.select([tun], [], [], wait)[0]:
            packet = os.read(tun, 65536)
            if rng.random() >= LOSS:
                under_way.append((time.monotonic() + delay, packet))
        while under_way and under_way[0][0] <= time.monotonic():
            os.write(tun, under_way.popleft()[1])


if __name__ == "__main__":
    main()
