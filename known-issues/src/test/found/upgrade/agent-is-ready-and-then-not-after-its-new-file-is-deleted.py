"""An agent is loading a table into a new shared file when the shared files are deleted. It finishes the load into the
deleted file, says that it is ready and answers reads that its attached readers cannot see, then fails and loads again.
A subscriber that has become ready must stay ready, and its readers must reach it. The control deletes the files before
the agent starts."""

import shutil
import threading
import time

from rig import CONTROL, Cluster, FILL, Reader, T0, background, js, must, noise, note, put, run, shm, until


def scenario():
    c = Cluster().wait()
    c.publish({f"u{i}": {"a": noise(i, 200)} for i in range(60000)})
    share = shm()
    s = c.node("s1", "subscriber", "--share", share, "--table", "default:0/2").wait()
    reader = Reader(share)
    key = must("a held key", lambda: next((k for k in FILL if reader.get(k).get("row")), None))
    s.kill()
    shutil.rmtree(s.dir)
    head = c.write(put(key, {"a": "new"}))

    def delete():
        for f in share.iterdir():
            f.unlink()

    if CONTROL:
        delete()
    c.o.pause()  # Stands for a long load.
    s.flags = ["--share", share]  # With another slice it cannot take over the old file.
    s.start()
    must("a new file", lambda: list(share.glob("*.new")), 60, 0.02)
    time.sleep(3)
    if not CONTROL:
        delete()
    time.sleep(3)
    c.o.thaw()
    seen, done = [], threading.Event()

    def watch():
        while not done.is_set():
            code, out = s.call("/v1/read", {"keys": [key]})
            now = (s.ready(), code, js(out).get("position"), js(out).get("message", "")[:60])
            if not seen or seen[-1][1] != now:
                seen.append((time.monotonic(), now))

    watcher = background(watch)
    level = until(lambda: reader.get(key).get("row") == {"a": "new"}, 60, 0.02)
    time.sleep(3)
    done.set()
    watcher.join()
    for t, now in seen:
        note(f"at {t - T0:.2f}", now)
    note(*[line[:170] for line in s.p.said().splitlines() if "internal error" in line or "reloaded" in line])
    served = [i for i, (_, now) in enumerate(seen) if now[0] or now[1] == 200]
    refused = [now for _, now in seen[served[0] + 1 :] if now[1] != 200] if served else []
    got = f"{'a refusal after it was ready' if refused else 'no refusal'}, and a reader that {'reached' if level else 'missed'} position {head}"
    return (
        bool(served and level and not refused),
        f"expected an agent that stays ready and a reader that follows, got {got}",
    )


run(scenario)
