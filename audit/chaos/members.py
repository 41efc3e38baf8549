"""Adds, removes or moves an origin, while other faults go on."""

import subprocess
import time
from random import Random

from ..support import until
from .fleet import Fleet


def exit_of(process: "subprocess.Popen[bytes]") -> int | None:
    """The code of a process that should be ending. If it has not in 30 s, it is killed and has none."""
    until(lambda: process.poll() is not None, 30)
    code = process.poll()
    process.kill()
    process.wait()
    return code


def _order(fleet: Fleet, *words: str) -> None:
    for _ in range(12):
        code, text = fleet.command("origins", *words)
        fleet.run.note("origins", *words, code, text[-150:].strip() if code else "")
        fleet.run.add("members", what=words, exit=code)
        if not code:
            return
        time.sleep(2)
    fleet.run.add("stuck", what="members", status=text)


def change_members(fleet: Fleet, dice: Random, move: bool) -> None:
    origins, fleet.members_changed = fleet.origins(), True
    if move or len(origins) < 3 or dice.random() < {3: 0.8, 4: 0.3}.get(len(origins), 0):
        new = next(origin for origin in fleet.possible_origins if not origin.starts.value)
        new.busy = True
        if move:
            gone = dice.choice(origins)
            gone.kill()
            gone.member.value = 0
            new.name, new.dir, new.disk = gone.name, gone.dir, gone.disk
            if dice.random() < 0.5:
                new.wipe()
        new.start()
        _order(fleet, "add", f"{new.name}={new.address}")
        new.member.value, new.busy = 1, False
        return
    gone = next(
        (o for o in origins if o.ask("GET /v1/status").get("leader") and dice.random() < 0.5), dice.choice(origins)
    )
    until(lambda: fleet.claim([gone]), 30)
    if dice.random() < 0.3:
        gone.kill()
    process, gone.process = gone.process, None
    _order(fleet, "remove", gone.name)
    gone.member.value = 0
    if process:
        fleet.run.add("removed", node=gone.name, exit=exit_of(process))
