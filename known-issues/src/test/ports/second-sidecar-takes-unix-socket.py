"""A second sidecar takes a Redis socket that is in use, and the first one's clean stop then deletes it.

That is a sidecar replaced by starting the new one before stopping the old. With --control the old one stops first."""
import socket
import time
from pathlib import Path
from rig import CONTROL, must, note, reply, resp, run


def read(path):
    try:
        with socket.socket(socket.AF_UNIX) as link:
            link.settimeout(5)
            link.connect(path)
            link.sendall(resp("HGET", "k", "a"))
            return reply(link.makefile("rb"))
    except (OSError, EOFError) as e:
        return repr(e)


def test(c):
    old = c.subs[0]
    old.resp = str(c.dir / "redis.sock")
    c.up({"k": {"a": "b"}})
    assert read(old.resp) == b"b"
    new = c.add("s2", "subscriber")
    new.resp = old.resp

    def stop():
        old.p.terminate()
        note("the old one exits", old.p.wait(30))

    if CONTROL:
        stop()
    new.start()
    must("the new one", lambda: new.ready() or new.p.poll() is not None)
    expected = "that the new sidecar refuses to start, or answers on its socket"
    if new.p.poll() is not None:
        return read(old.resp) == b"b", expected, "a refusal: " + new.log.read_text().strip()[-200:]
    if not CONTROL:
        stop()
    time.sleep(6)
    answer = read(new.resp)
    return (
        answer == b"b",
        expected,
        f"{answer}, while /readyz is {new.call('/readyz')[0]}, its status has resp={Path(new.json('/v1/status')['resp']).name}, and check says {c.cli('check')[1]}",
    )


run(test)
