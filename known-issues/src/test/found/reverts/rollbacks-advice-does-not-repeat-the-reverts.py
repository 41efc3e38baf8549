"""A rollback would undo two reverts, so it gives the commands that repeat them. Run as given, they must mend the rows.
--named uses a table that is not `default`. The control adds --wait and any --table to each."""
import re, shlex, sys
from rig import CONTROL, FILL, Cluster, must, run
from story import next_second, tags

T = "users" if "--named" in sys.argv else "default"


def scenario():
    c = Cluster(wave="1s").wait()
    if T != "default":
        c.create(T)
    c.publish(FILL, name=T, at=0)
    host, own = c.node("h", "subscriber", "--table", T).wait(), ["--table", T]
    c.publish(FILL | {"u9": {"a": "bad build"}}, name=T, at=0)
    since = next_second()
    for writer, key in ("etl", "u1"), ("crm", "u2"):
        c.send({"writer": writer, "seq": 1, "changes": [tags(key, a="BAD")]}, T)
    for writer in "etl", "crm":
        c.cli("revert", "--writer", writer, "--since", since, "--wait", *own)
    advice = re.findall(r"`tidemark (revert .*?)`", c.cli("rollback", "--to", 1, *own, ok=False).said)
    if not advice:
        raise RuntimeError("no advice")
    c.cli("rollback", "--to", 1, "--undo-reverts", "--wait", *own)
    extra = lambda line: ["--wait"] * ("--wait" not in line) + own * ("--table" not in line)
    exits = [c.cli(*shlex.split(line), *extra(line) * CONTROL, ok=False).returncode for line in advice]
    must(
        "the rollout",
        lambda: c.o.get("/v1/versions", T)["versions"]
        and not {"rolling", "queued"} & {v["state"] for v in c.o.get("/v1/versions", T)["versions"]},
    )
    got = [host.row(key, T)["a"] for key in ("u1", "u2")]
    return got == ["1", "2"], f"expected both rows mended, got {got} and exits {exits} from {advice}"


run(scenario)
