#!/usr/bin/env python3
"""The content check must refuse plain ruin, and pass the right jobs that look like it. So must a standby.

    content.py [--placed]
"""
import sys

from rig import DIR, Cluster, file, inc, js, lines, note, run, spawn, until

PLACED, ROWS, failures = "--placed" in sys.argv, 2000, []


def base(i):
    segments = {f"seg:{(i + k) % 40}": "" for k in range(10)}
    return {"consent": "1", "score": str(i % 97), "spent:2027-01-07": str(i), "spent:2027-01-08": "3", **segments}


def without(*prefixes):
    return lambda i: {name: value for name, value in base(i).items() if not name.startswith(prefixes)}


JOBS = {
    "drops consent": (without("consent"), "content_ruined"),
    "drops all segments": (without("seg:"), "content_ruined"),
    "zeroes the scores": (lambda i: base(i) | {"score": "0"}, "content_ruined"),
    "drops two segments of each row": (lambda i: dict(list(base(i).items())[:-2]), None),
    "renames the segments": (lambda i: {name.replace("seg:", "aud:"): value for name, value in base(i).items()}, None),
    "drops today's counter": (without("spent:2027-01-08"), None),
    "drops yesterday's counter": (without("spent:2027-01-07"), None),
}


def scenario():
    c, standby = Cluster(), Cluster("s")
    for server in [c.wait().node(f"t{i}", "table-server") for i in range(3 * PLACED)]:
        server.wait()
    c.wait().create("t", *["--placed"] * PLACED)
    standby.wait().create("t", "--await-restore")
    c.publish({f"u{i}": base(i) for i in range(ROWS)}, name="t", at=0)
    c.write(inc("u1", 0, name="spent:2027-01-08"), table="t")
    follow = spawn("follow", "follow", "--from", c.urls, "--table", "t", "--reload", "--origin", standby.urls)
    c.cli("cut", "--stamp", DIR / "build", "--table", "t", quiet=True)

    def publish(job, *flags):
        file("build/rows.jsonl", lines({"key": f"u{i}", "tags": job(i)} for i in range(ROWS)))
        words = ["publish", DIR / "build", "--table", "t", "--force=size", "--json", *flags]
        return js(c.cli(*words, ok=False, quiet=True).stdout)

    for what, (job, wanted) in JOBS.items():
        answer = publish(job, "--dry-run")
        note(what, "->", answer.get("message", "passes"))
        failures.extend([what] * (answer.get("error") != wanted))
    assert publish(without("consent"), "--force=content", "--wait")["version"]
    if not until(lambda: "consent" not in (standby.o.read("u1", table="t").get("rows") or [["consent"]])[0], 60):
        failures.append("the standby: " + follow.said()[-300:])
    return not failures, f"expected every case to hold, and these did not: {failures}"


run(scenario)
