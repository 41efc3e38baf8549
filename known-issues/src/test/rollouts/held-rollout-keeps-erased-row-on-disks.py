#!/usr/bin/env python3
"""An erased row leaves every running node's disk within --log-retention plus 24 hours, or `check` says what keeps it.
A build is published with --hold, and a key is then erased. All wall clocks are moved on by days, with libfaketime (Debian; set FAKETIME_LIB).
--control publishes without --hold."""
import base64, glob, json, os, random, time
from rolloutlib import BASE, CONTROL, D, ENV, build_at, call, cli, must, node, run, versions

LIB = os.environ.get("FAKETIME_LIB", next(glob.iglob("/usr/lib/*/faketime/libfaketimeMT.so.1"), ""))
CLOCK = D / "clock"
SECRET = random.Random(1).randbytes(600)


def big(label, *flags):
    r = random.Random(label)
    f = D / f"{label}.jsonl"
    b = lambda x: {"v": {"base64": base64.b64encode(x).decode()}}  # Random bytes are stored as they are.
    f.write_text(
        "".join(
            json.dumps({"key": k, "tags": t}) + "\n"
            for k, t in [("build", {"id": label}), ("victim", b(SECRET))]
            + [(f"u{i}", b(r.randbytes(750))) for i in range(5000)]
        )
    )
    code, out = cli("publish", f, "--at", 0, "--wait", *flags)
    assert code == 0, out


def holders():
    return sorted(
        {str(p.relative_to(D))[:18] for p in D.glob("[os][0-9]/**/*") if p.is_file() and SECRET[100:140] in read(p)}
    )


def read(p):
    try:
        return p.read_bytes()
    except OSError:
        return b""


def main():
    assert os.path.exists(LIB), "needs libfaketime"
    CLOCK.write_text("+0\n")
    ENV.update(
        LD_PRELOAD=LIB,
        FAKETIME_TIMESTAMP_FILE=str(CLOCK),
        FAKETIME_CACHE_DURATION="1",
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        FAKETIME_FORCE_MONOTONIC_FIX="0",
        NO_FAKE_STAT="1",
    )
    for i in range(3):
        node(
            "origin",
            f"o{i}",
            BASE + 5 * i,
            "--peers",
            ",".join(f"o{j}=127.0.0.1:{BASE + 5 * j}" for j in range(3)),
            "--wave-interval",
            "200ms",
            "--log-retention",
            "10s",
        )
    must("the origins", lambda: call(BASE, "/readyz")[0] == 200)
    subs = [BASE + 20 + 5 * i for i in range(3)]
    for i, p in enumerate(subs):
        node("subscriber", f"s{i}", p)
    big("a")
    must("the sidecars", lambda: all(map(build_at, subs)))
    time.sleep(2)
    big("b", *([] if CONTROL else ["--hold"]))
    time.sleep(3)
    seq = [0]

    def write(c):
        seq[0] += 1
        must("a write", lambda: call(BASE, "/v1/changes", {"writer": "w", "seq": seq[0], "changes": [c]})[0] == 200)

    write({"op": "erase", "key": "victim"})
    print("at the erasure:", holders())
    for hours in (0, 7, 26, 30):
        CLOCK.write_text(f"+{hours * 3600}\n")
        for _ in range(25):
            time.sleep(1)
            write({"op": "increment", "key": "x", "name": "n", "by": 1})
        print(f"{hours} h on: log_after", call(BASE, "/v1/fleet")[1].get("log_after"), holders(), flush=True)
    print(versions(), [build_at(p) for p in subs], cli("check"))
    left = holders()
    return not left, f"30 hours after the erasure, its row is in {left or 'no file'}"


run(main)
