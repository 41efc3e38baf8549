#!/usr/bin/env python3
"""`publish --part` with wrong and awkward input. No case may publish a wrong table, or refuse a right one.

    parts.py [--placed]
"""
import json, sys, time

from rig import DIR, Cluster, file, inc, js, note, run, spawn, table

PLACED, failures, counts = "--placed" in sys.argv, [], {}


def expect(what, got, wanted):
    note("ok   " if got == wanted else "WRONG", what, "" if got == wanted else f"{got}, not {wanted}")
    failures.extend([what] * (got != wanted))


def scenario():
    c = Cluster("o", 3).wait()
    for server in [c.node(f"t{i}", "table-server") for i in range(4 * PLACED)]:
        server.wait()
    c.create("t", *["--placed"] * PLACED)
    c.extra = ["--table", "t"]

    def build(name, value, files=8):
        """Spark's numbered files. Each has tags' names of its own, and names that all share in another order."""
        rows = [
            {f"u{f}-{i}": {f"own{f}-{i % 50}": value, f"all{(i + 7 * f) % 90}": str(i)} for i in range(500)}
            for f in range(files)
        ]
        paths = [file(f"{name}/part-{f:05}.jsonl", table(each)) for f, each in enumerate(rows)]
        c.cli("cut", "--stamp", DIR / name, quiet=True)
        counts[name] = 500 * files
        return paths, {key: tags for each in rows for key, tags in each.items()}

    def start(name, part, count, paths, *flags):
        words = ["publish", *paths, "--stamp", DIR / name, "--id", name, "--part", f"{part}/{count}", "--json"]
        words += ["--expect-rows", counts[name]] * (name != "crc")
        with open(DIR / f"{name}.{part}.out", "w") as out:
            return spawn(name, *words, "--timeout", "40s", *flags, *c.extra, "--origin", c.urls, stdout=out)

    def end(name, part, command):
        command.wait()
        answer = js((DIR / f"{name}.{part}.out").read_text())
        return "published" if answer.get("version") else answer.get("error")

    def publish(name, *parts, flags=()):
        commands = [start(name, i, len(parts), own, *flags) for i, own in enumerate(parts, 1)]
        ends = {end(name, i, command) for i, command in enumerate(commands, 1)}
        note(name, ends, (DIR / f"{name}.1.out").read_text()[:300].strip())
        return ends

    def export():
        time.sleep(1)
        at = js(c.cli("cut", "--json", quiet=True).stdout)["position"]
        return {
            row["key"]: row["tags"]
            for row in map(json.loads, c.cli("export", "--at", at, quiet=True).stdout.splitlines())
        }

    paths, rows = build("first", "1")
    c.write(inc("u0-0"), table="t")
    rows["u0-0"]["n"] = "1"
    expect(
        "one part has no rows", publish("first", paths[:3], [file("none/empty.jsonl", "")], paths[3:]), {"published"}
    )
    expect("and the table is right", export() == rows, True)
    expect("all parts again", publish("first", paths[:3], [DIR / "none/empty.jsonl"], paths[3:]), {"published"})
    expect("one part again, as a retried task", end("first", 1, start("first", 1, 3, paths[:3])), "published")

    paths, _ = build("twice", "1")
    counts["twice"] += 500
    expect("a file of unchanged rows in two parts", "published" in publish("twice", paths[:5], paths[4:]), False)
    paths, _ = build("grown", "1", 10)
    paths.pop(6).unlink()
    expect("one command sees a gap", c.cli("publish", DIR / "grown", "--dry-run", ok=False).returncode, 1)
    expect(
        "and so do two",
        "published" in publish("grown", paths[:5], paths[5:], flags=["--dry-run"])
        or "rows" in js((DIR / "grown.1.out").read_text()),
        False,
    )
    paths, _ = build("crc", "1", 10)
    paths.pop().rename(DIR / "crc/.part-00009.jsonl.crc")
    expect(
        "one command sees a checksum with no part", c.cli("publish", DIR / "crc", "--dry-run", ok=False).returncode, 1
    )
    expect("and so do two of those", "published" in publish("crc", paths[:5], paths[5:]), False)

    c.cli("writers", "block", "bad", quiet=True)
    paths, _ = build("blocked", "2", 10)
    good = start("blocked", 1, 2, paths[:5], "--writer", "good")
    time.sleep(5)
    expect(
        "a blocked writer's part",
        end("blocked", 2, start("blocked", 2, 2, paths[5:], "--writer", "bad")) == "published",
        False,
    )
    good.kill()
    return not failures, f"expected every case to hold, and these did not: {failures}"


run(scenario)
