"""A pool of Redis connections each read one legal row of about 1 MB, take the whole reply, and then sit idle.
Only one command is ever under way. The subscriber (default heap of a 2 GiB container) must live.
--control: the same number of reads, and the same idle connections, but all reads go over one connection."""
import collections
import os
import socket
import time
from stresslib import CONTROL, Cluster, container, enc, note, run

POOL = int(os.environ.get("POOL", 600))
TAGS = int(os.environ.get("TAGS", 60_000))


def ask(sock, *words):
    sock.sendall(b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in words))
    return sock.recv(4096)


def main():
    rows = [{"key": f"u{i}", "tags": {"a": str(i)}} for i in range(1000)]
    rows.append({"key": "wide", "tags": {f"t{j}": os.urandom(5).hex() for j in range(TAGS)}})
    c = Cluster(origins=1, relays=0, sub_jvm=container(os.environ.get("SUBSCRIBER_RAM", "2g"))).up(rows)
    s, pool, replies = c.subs[0], [], collections.Counter()
    try:
        while len(pool) < POOL:
            pool.append(socket.create_connection(("127.0.0.1", s.port + 3), timeout=30))
            ask(pool[-1], b"PING")
            reply = ask(pool[0] if CONTROL else pool[-1], b"HLEN", b"wide")
            replies[reply[:12]] += 1
            if not reply:
                break
    except OSError as e:
        note(f"connection {len(pool)}: {e!r}")
    time.sleep(2)
    note("replies:", dict(replies))
    held = not c.died() and s.call("/v1/read", enc({"keys": ["u1"]}))[0] == 200
    return held, (
        f"expected a subscriber that serves after {POOL} connections each read one row; got "
        + ("that" if held else f"at connection {len(pool)}: {'; '.join(c.died()) or 'no answer'}")
    )


run(main)
