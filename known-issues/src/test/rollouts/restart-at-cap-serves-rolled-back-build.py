#!/usr/bin/env python3
"""guarantees.md: a subscriber never serves a version that it knew to be rolled back; rollouts.md: one that is starting goes straight to the rollback.
A sidecar has room for one table and a half. It is down while the bad build is rolled back, and starts beside healthy origins.
--control gives it room for two tables."""
import base64, json, random, time
from rolloutlib import BASE, CONTROL, D, build_at, call, cli, must, node, run, versions


def big(label):
    r = random.Random(label)
    f = D / f"{label}.jsonl"
    f.write_text(
        "".join(
            json.dumps({"key": k, "tags": t}) + "\n"
            for k, t in [("build", {"id": label})]
            + [(f"u{i}", {"v": base64.b64encode(r.randbytes(750)).decode()}) for i in range(30000)]
        )
    )
    code, out = cli("publish", f, "--at", 0, "--wait")
    assert code == 0, out


def main():
    node("origin", "o1", BASE, "--wave-interval", "200ms")
    must("the origin", lambda: call(BASE, "/readyz")[0] == 200)
    big("good")
    big("bad")
    S = BASE + 5
    start = lambda: node("subscriber", "s1", S, "--memory-cap", "100MiB" if CONTROL else "50MiB")
    s = start()
    must("the sidecar", lambda: build_at(S) == "bad")
    time.sleep(2)
    s.terminate()
    s.wait()
    print(cli("rollback", "--wait"))
    print(versions())
    start()
    first = must("the sidecar", lambda: build_at(S))
    time.sleep(25)
    st = call(S, "/v1/status")[1]
    print({k: st[k] for k in ("state", "ready", "version", "staleness_ms", "memory_bytes", "reason")})
    return (
        first == "good",
        f"the restarted sidecar first served the {first} build, and 25 s later the {build_at(S)} one",
    )


run(main)
