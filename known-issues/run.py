"""Runs each script that shows a bug on real processes. Those that the file `fixed` names must hold.

A script exits with 1 if it saw its bug, 0 if the promise held, and 2 if it could not run. Several open bugs are
races that can hold by luck, so they fail the suite only if they cannot run. Those under found/ take hours of
processor time, and some need Spark or Kubernetes, so `--open` and `--fixed` leave them out.
"""

import os
import queue
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCRIPTS = Path(__file__).resolve().parent / "src/test"
FIXED = (SCRIPTS.parent.parent / "fixed").read_text().splitlines()
LOGS = Path("out/known-issues")
LIMIT_S = 480
PORTS_A_LANE = 200
SHOWN, HELD, NOT_RUN, BROKEN = "failed as expected", "held", "COULD NOT RUN", "BROKEN AGAIN"


def play(script: Path, bases: "queue.Queue[int]") -> str:
    base, began = bases.get(), time.monotonic()
    env = os.environ | {"PORT_BASE": str(base), "PYTHONDONTWRITEBYTECODE": "1", "AWS_EC2_METADATA_DISABLED": "true"}
    path = LOGS / f"{script.parent.name}-{script.stem}.log"
    with path.open("wb") as log:
        child = subprocess.Popen(
            [sys.executable, script], stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=env, start_new_session=True
        )
        try:
            child.wait(LIMIT_S)
        except subprocess.TimeoutExpired:
            os.killpg(child.pid, signal.SIGKILL)
            child.wait()
    bases.put(base)
    verdict = {0: HELD, 1: SHOWN}.get(child.returncode, NOT_RUN)
    if script.stem in FIXED and verdict != HELD:
        verdict = BROKEN
        print(path.read_text(errors="replace")[-4000:])
    print(f"{verdict:18} {script.relative_to(SCRIPTS)} ({time.monotonic() - began:.0f} s)", flush=True)
    return verdict


def chooses(word: str, script: Path) -> bool:
    if word in ("--fixed", "--open"):
        return not script.is_relative_to(SCRIPTS / "found") and (script.stem in FIXED) == (word == "--fixed")
    return word in str(script)


def main(words: list[str]) -> int:
    # The files that the scripts import have no dash in their names.
    scripts = [s for s in sorted(SCRIPTS.rglob("*-*.py")) if not words or any(chooses(word, s) for word in words)]
    lanes = int(os.environ.get("LANES", max(1, len(os.sched_getaffinity(0)) // 2)))
    bases: "queue.Queue[int]" = queue.Queue()
    for lane in range(lanes):
        bases.put(int(os.environ.get("PORT_BASE", 27000)) + PORTS_A_LANE * lane)
    LOGS.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(lanes) as pool:
        verdicts = Counter(pool.map(lambda script: play(script, bases), scripts))
    print(", ".join(f"{count} {verdict.lower()}" for verdict, count in verdicts.items()) + f"; see {LOGS}")
    return int(verdicts[BROKEN] > 0 or verdicts[NOT_RUN] > 0)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
