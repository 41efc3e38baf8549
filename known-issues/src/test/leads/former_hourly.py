#!/usr/bin/env python3
"""A nightly job spans an upgrade, and keeps an hourly build of the former release. Each row has another story of
deadlines and removals. The table must end as it does on a cluster that had this release throughout, or the build
must be refused for each row that differs.

    former_hourly.py FORMER_CHECKOUT
"""
import itertools, json, sys, time

import rig
from rig import DIR, Cluster, file, lines, note, put, run

NEW, OLD = rig.TM, sys.argv[1] + "/bin/tidemark"
BASES = {"a": {"a": "1"}, "t": {"t": "1"}, "at": {"a": "1", "t": "1"}, "none": None}
HOURLY = ["brief", "soon", "lasting", "remove"]  # A brief tag expires before the hourly publish.
LATER = ["none", "remove-t", "remove-t-late", "remove-a", "set-x", "remove-z-late"]
STORIES = {".".join(story): story for story in itertools.product(BASES, HOURLY, LATER, ["copy", "drop-a", "omit"])}


def build(name, rows):
    file(f"{name}/rows.jsonl", lines(rows))
    return DIR / name


def nightly_rows(only=None):
    """With `only`, every other row has a tag, so that no question is about it."""
    for key, (base, _, _, job) in STORIES.items():
        if only and key != only:
            yield {"key": key, "tags": {"kept": "1"}}
        elif job != "omit" and BASES[base] is not None:
            yield {"key": key, "tags": {n: v for n, v in BASES[base].items() if n != "a" or job == "copy"}}


def play(name, first):
    rig.TM = first
    c, force = Cluster(name).wait(), "--force=size,seam"
    c.publish({key: BASES[story[0]] for key, story in STORIES.items() if BASES[story[0]] is not None})
    c.write(put("clock", {"a": "1"}, ttl="1h"))
    night, hour = build(name + "-night", nightly_rows()), build(name + "-hour", [])
    c.cli("cut", "--stamp", night, quiet=True)
    c.write(put("clock", {"a": "2"}))
    c.cli("cut", "--stamp", hour, quiet=True)
    brief, rows = int(time.time()) + 2, []
    soon = brief + 20
    for key, (base, edit, _, _) in STORIES.items():
        tags = {n: v for n, v in (BASES[base] or {}).items() if n != "t"} | ({} if edit == "remove" else {"t": "2"})
        deadline = {"brief": brief, "soon": soon}.get(edit)
        rows.append({"key": key, "tags": tags, **({"expires": {"t": deadline}} if deadline else {})})
    time.sleep(brief + 1 - time.time())
    c.write(put("clock", {"a": "3"}))
    c.cli("publish", build(name + "-hour", rows), "--changed-only", force, "--wait", quiet=True)

    def changes(late):
        for key, (_, _, later, _) in STORIES.items():
            if later != "none" and later.endswith("late") == late:
                removal = {"op": "remove_tags", "key": key, "names": [later.split("-")[1]]}
                yield {
                    "op": "set_tags",
                    "key": key,
                    "tags": {"x": "1"},
                    "expires": soon,
                } if later == "set-x" else removal

    c.write(*changes(False))
    assert time.time() < soon - 1, "too slow"
    time.sleep(soon + 1 - time.time())
    c.write(*changes(True))
    c.o.stop()
    rig.TM = NEW
    c.o.start().wait()
    return c, night, [force, "--expired-by", 0]


def scenario():
    ends = []
    for name, first in (("new", NEW), ("upgraded", OLD)):
        c, night, flags = play(name, first)
        silent = []
        if first == OLD:
            note("unforced:", c.cli("publish", night, *flags, "--dry-run", ok=False, quiet=True).said[-400:])
            flags = [flags[0] + ",window", *flags[1:]]
        c.cli("publish", night, *flags, "--wait", quiet=True)
        ends.append(dict(zip(STORIES, c.o.read(*STORIES)["rows"])))
    differing = {key: (ends[0][key], ends[1][key]) for key in STORIES if ends[0][key] != ends[1][key]}
    note("differ when forced:", json.dumps(differing))
    c, night, flags = play("asked", OLD)
    for key in differing:
        answer = c.cli("publish", build("asked-night", nightly_rows(key)), *flags, "--dry-run", ok=False, quiet=True)
        silent += [key] * (answer.returncode == 0 or key not in answer.said)
    return (
        not silent,
        f"expected {len(STORIES)} equal rows, or a refusal. Of {len(differing)} that differ, these had none: {silent}",
    )


run(scenario)
