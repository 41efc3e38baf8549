#!/usr/bin/env python3
"""`backup` and `export -o` to S3 hang for good, and say nothing, if one connection stops taking a part's bytes.

The proxy stops reading one connection in the middle of one part, and keeps it open, as a frozen gateway does. All other
connections work. --control stalls nothing. It passes if the command ends within four minutes, with any exit code.
"""
import json, random, subprocess, time
from kafkarig import CONTROL, TM, run
from store import Store

LIMIT = 240


def main(rig):
    store, stalled, noise = Store(rig), [], random.Random(1)
    rig.up()
    rows = (json.dumps({"key": f"user-{i}", "tags": {"a": noise.randbytes(1000).hex()}}) + "\n" for i in range(20000))
    (rig.dir / "first.jsonl").write_text("".join(rows))
    rig.must("publish", rig.dir / "first.jsonl", "--at", 0)

    def stall(request):
        request.proceed()
        request.incoming.read(100_000)
        time.sleep(LIMIT + 60)

    def fault(request):
        if "partNumber=1&" in request.line + "&" and not stalled and not CONTROL:
            stalled.append(request.line)
            return stall

    store.fault, began = fault, time.monotonic()
    backup = rig.spawn("backup", [TM, "backup", "--to", "s3://ads/backup", "--origin", rig.urls()])
    try:
        outcome = f"exit code {backup.wait(LIMIT)}"
    except subprocess.TimeoutExpired:
        outcome = "it still running"
    if not CONTROL and not stalled:
        raise RuntimeError("no part was stalled: " + rig.said("backup"))
    tries = sum("partNumber=1&" in line + "&" for line in store.seen)
    return backup.poll() is not None, (
        f"expected the backup to resend the part or to fail, got {outcome} after {time.monotonic() - began:.0f} s, "
        f"with {tries} attempt(s) at the part and the output {rig.said('backup').strip()[-120:]!r}"
    )


run(main)
