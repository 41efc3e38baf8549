"""The nightly job takes its cut and reads the log, as the manual's job with its own state does. While it runs, and nobody writes,
an hourly build deletes a user who opted out, and another team merges a score. A whole build keeps every --changed-only build
since its cut, or is refused, so the user must stay deleted. In the control one write comes before the merge's cut."""

import json

from jobs import publish, served, start
from rig import CONTROL, DIR, FILL, file, inc, lines, run


def scenario():
    c, host = start()
    c.write(inc("u9"))
    c.cli("cut", "--stamp", DIR / "night", quiet=True)
    c.cli("log", "--after", 0, "--stamp", DIR / "night", quiet=True)
    nightly = {**FILL, "u9": {"a": "9", "n": "1"}, "u5": {"a": "tonight"}}

    def small(name, row, flag):
        c.cli("cut", "--stamp", DIR / name, quiet=True)
        c.cli("publish", file(f"{name}/rows.jsonl", lines([row])).parent, flag, "--wait", quiet=True)
        c.cli("cut", "release", "--stamp", DIR / name, quiet=True)

    small("hourly", {"key": "u1", "deleted": True}, "--changed-only")
    CONTROL and c.write(inc("u8"))
    small("scores", {"key": "u2", "tags": {"score": "0.7"}}, "--merge")
    right = served(c, host, "u1", "u2")
    if right != [None, {"a": "2", "score": "0.7"}]:
        raise RuntimeError(f"the small builds gave {right}")
    done = publish(c, "night", nightly, json.loads((DIR / "night/_stamp.json").read_text()), ok=False)
    rows = served(c, host, "u1", "u2")
    return rows == right, f"expected {right} after the nightly build, got the exit status {done.returncode} and {rows}"


run(scenario)
