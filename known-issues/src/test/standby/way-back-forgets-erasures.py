"""docs/following.md: move to a new cluster, and then take "The way back" step by step. A moved writer erases a key meanwhile.
The old cluster must be whole again, so that no build brings the row back. --control: the key is erased before the move."""
import json
import time
from rig import CONTROL, Kafka, enc, main, must, note
from sites import Cluster, FILL, add, stop


def scenario(s):
    a, b = Cluster(s, "a"), Cluster(s, "b")
    k = Kafka(s)
    k("create tags 1;1")
    a.ready()
    b.ready()
    table = {**FILL, "user-17": {"secret": "x"}}
    erase = {"op": "erase", "key": "user-17"}
    a.publish(table)
    old = a.tool("old", *k.words("tags"))
    f = b.follow(a)
    must("sources", lambda: len(a.sources()) == 2)
    sent = [0]

    def load(c):
        for p in (0, 1):
            k.send("tags", p, 20, "k")
        c.write(add("k"), add("d"))
        sent[0] += 41

    load(a)
    a.write({"op": "erase", "key": "returning"})
    if CONTROL:
        a.write(erase)
    b.level(a)
    new = b.tool("new", *k.words("tags"))
    load(a)
    stop(old)
    load(a)
    b.ok("follow", "--from", a.urls, "--until-end")
    stop(f)
    b.ok("sources", "retire", "tidemark.followed")
    load(b)
    b.write(add("returning"))
    if not CONTROL:
        b.write(erase)
    must("the new cluster", lambda: b.count("k") == sent[0])
    note("the way back")
    f = b.follow(a, "--reload")
    b.level(a)
    a.tool("old", *k.words("tags", "--group", "own"))
    load(b)
    must("the old connector", lambda: a.offset("tags-0") == a.offset("tags-1") == 99)
    stop(new)
    b.ok("sources", "retire", "tags")
    load(a)
    b.ok("follow", "--from", a.urls, "--until-end")
    b.ok("backup", "--to", s.dir / "backup")
    load(a)
    at = {x["name"]: x["offset"] for x in json.loads((s.dir / "backup/backup.json").read_text())["cursors"]["sources"]}
    position = at.pop("tidemark.followed")
    (s.dir / "offsets.json").write_text(enc(at))
    note(
        a.ok(
            "publish",
            s.dir / "backup/rows.jsonl.zst",
            "--at",
            position,
            "--at-offsets",
            s.dir / "offsets.json",
            "--wait",
        )
    )
    time.sleep(2)
    keys = "k", "d", "user-17", "returning"
    note("sent", sent[0], keys, "old:", a.rows(*keys), "new:", b.rows(*keys))
    returning = a.count("returning")
    at, rows = a.export()
    a.publish({**rows, "user-17": table["user-17"]}, "--wait", at=at)
    return (
        a.rows("user-17") == [None] and a.count("k") == sent[0],
        f"after the next build the erased key reads {a.rows('user-17')}; counter {a.count('k')} of {sent[0]}; the moved writer's change to a key that was erased before: {returning} of 1",
    )


main(scenario)
