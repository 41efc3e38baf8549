"""Wrong wall clocks for origins, by libfaketime. The monotonic and boot clocks stay true."""
from pathlib import Path

from rig import DIR


def set_clock(node, seconds):
    """Sets a node's wall clock so far from the true time, from its next start. Later calls step it while it runs."""
    file = DIR / f"{node.name}.clock"
    file.with_suffix(".new").write_text(f"{seconds:+d}\n")
    file.with_suffix(".new").rename(file)
    node.env = dict(
        LD_PRELOAD=str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        FAKETIME_TIMESTAMP_FILE=str(file),
        FAKETIME_CACHE_DURATION="1",
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        FAKETIME_FORCE_MONOTONIC_FIX="0",
    )
