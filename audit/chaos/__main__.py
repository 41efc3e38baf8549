"""Plays a run and checks its record. It exits with 1 if a promise was broken. options.py explains the other flags."""

import argparse
import dataclasses
import os
import shutil
import subprocess
import sys
from pathlib import Path

from .checker import check_record
from .load import play
from .options import Options
from .plants import catches_plants
from .run import Run

ROOT = Path(__file__).resolve().parents[2]
# The run's firewall rules, mounts and processes all end with it.
UNSHARE = "unshare --net --mount --pid --fork --kill-child --mount-proc".split()


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m audit.chaos", description=__doc__, allow_abbrev=False)
    parser.add_argument("--home", type=Path, default=ROOT, help="the checkout or unpacked release to test")
    parser.add_argument("--out", type=Path, default=ROOT / "out/chaos", help="where the run's folder goes")
    parser.add_argument("--keep", action="store_true", help="keep that folder even if every promise held")
    parser.add_argument("--check", type=Path, metavar="FOLDER", help="only check the record of an earlier run")
    parser.add_argument("--plant", action="store_true", help="then plant faults in the record, and require each found")
    for field in dataclasses.fields(Options):
        parser.add_argument("--" + field.name.replace("_", "-"), type=field.type, default=field.default)
    flags = parser.parse_args()
    options = Options(**{field.name: getattr(flags, field.name) for field in dataclasses.fields(Options)})
    folder = (flags.check or flags.out / str(options.seed)).resolve()
    if os.environ.get("CHAOS_UNSHARED"):
        play(Run(options, folder, flags.home.resolve()))
        return 0
    if not flags.check:
        if folder.exists():
            parser.error(f"{folder} has an earlier run")
        if "rewind" in options.origin and options.retention != Options.retention:
            parser.error("after a rewind the log is read from its start, so it needs the default retention")
        if options.has_fault("power") and options.has_fault("full"):
            parser.error("a disk either loses power or fills")
        subprocess.run([flags.home / "bin/tidemark", "--version"], check=True)  # It builds, if need be.
        subprocess.run([*UNSHARE, *sys.orig_argv], env=os.environ | {"CHAOS_UNSHARED": "1"})
    held = check_record(folder) and (not flags.plant or catches_plants(folder))
    if held and not (flags.check or flags.keep):
        shutil.rmtree(folder)
    print("Every promise held" if held else f"FAILED: the record and the logs are in {folder}")
    return 0 if held else 1


if __name__ == "__main__":
    sys.exit(main())
