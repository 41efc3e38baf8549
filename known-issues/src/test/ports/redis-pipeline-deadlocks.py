"""A pipeline sent as redis-py and Jedis send it (all commands, then all replies) never ends.

10,000 HGETALLs of 1 KB rows go to the Unix socket. With --control it is ten pipelines of 1,000."""
import socket
import time
from rig import CONTROL, note, reply, resp, run


def test(c):
    sub = c.subs[0]
    sub.resp = str(c.dir / "redis.sock")
    c.up({f"user-{i:08}": {f"t{j}": "x" * 95 for j in range(10)} for i in range(10000)})
    total, size = 10000, 1000 if CONTROL else 10000
    link = socket.socket(socket.AF_UNIX)
    link.connect(sub.resp)
    link.settimeout(90)
    replies, answered, began = link.makefile("rb"), 0, time.monotonic()
    expected = f"{total} rows, or an error that says the pipeline is too long"
    for first in range(0, total, size):
        commands = b"".join(resp("HGETALL", f"user-{i:08}") for i in range(first, first + size))
        note(f"sending {size} commands, {len(commands)} bytes")
        try:
            link.sendall(commands)
            for _ in range(size):
                answer = reply(replies)
                if isinstance(answer, str):
                    return time.monotonic() - began < 10, expected, f"the refusal {answer}"
                answered += len(answer) == 20
        except (OSError, EOFError) as e:
            return False, expected, f"{answered} rows, a hang of {time.monotonic() - began:.0f} s, and then {e!r}"
    return answered == total, expected, f"{answered} rows in {time.monotonic() - began:.1f} s"


run(test)
