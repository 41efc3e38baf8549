"""Two machines upload one build. The files of the first have a list `segments`, read with --prefix segments=seg:. Those of the second, from another job, have
no such column. One command publishes those same files. But the second part is refused with the flag, and now also without it, though
a flag applies to the files that it fits. The control gives all files to one command. With --old, 0.5.0 publishes the parts."""
import sys

import parquet
from rig import CONTROL, DIR, TM, Cluster, note, old, run, spawn


def scenario():
    tm = old() if "--old" in sys.argv else TM
    c = Cluster(tm=tm).wait()
    known = parquet.write(
        DIR / "known/a.parquet", {"key": ["u1", "u2"], "city": ["Lyon"] * 2, "segments": [[17], [18]]}
    )
    new = parquet.write(DIR / "new/b.parquet", {"key": ["u3", "u4"], "city": ["Nice"] * 2})
    prefix, common = ["--prefix", "segments=seg:"], ["--at", 0, "--expect-rows", 4, "--wait", "--timeout", "15s"]
    if CONTROL:
        c.cli("publish", known, new, *prefix, *common)
    for n, second in enumerate([] if CONTROL else [[], prefix]):
        parts = [
            spawn(
                f"try{n}-{i}",
                "publish",
                f,
                *flags,
                "--part",
                f"{i}/2",
                "--id",
                f"night{n}",
                *common,
                "--origin",
                c.urls,
                tm=tm,
            )
            for i, f, flags in ((1, known, prefix), (2, new, second))
        ]
        for each in parts[::-1]:
            note(each.wait(120), each.said()[-250:])
            if each.returncode:
                parts[0].kill()
                parts[1].kill()
        if c.versions():
            break
    got, want = c.o.read("u1", "u3").get("rows"), [{"city": "Lyon", "seg:17": ""}, {"city": "Nice"}]
    return got == want, f"expected {want}, got {got}"


run(scenario)
