"""A running node takes a certificate that it would refuse at its start, and `check` calls that renewed.

Three origins have tied certificates that end soon. They are renewed, but the copy puts o1's new folder on all
three. With --control each gets its own."""
import shutil
import time
from rig import CONTROL, note, run, until

LIFE = 60


def test(c):
    tied = [f"{o.name}=origin" for o in c.origins]
    assert c.tool("credentials", "--out", c.pki)[0] == 0
    assert c.tool("credentials", "--out", c.pki, "--valid-for", f"{LIFE}s", "--tied", *tied)[0] == 0
    ends = time.monotonic() + LIFE
    for o in c.origins:
        o.credentials = c.dir / f"{o.name}-credentials"
        shutil.copytree(c.pki / o.name, o.credentials)
    c.up({"k": {"n": "0"}})
    note("before the renewal:", c.cli("check"))

    assert c.tool("credentials", "--out", c.pki, "--tied", *tied)[0] == 0
    for o in c.origins:
        shutil.copytree(c.pki / (o.name if CONTROL else "o1"), o.credentials, dirs_exist_ok=True)
    time.sleep(10)
    code, line = c.cli("check")
    note("after the renewal:", code, line)
    for o in c.origins:
        note(o.name, "logs:", [l[25:] for l in o.log.read_text().splitlines() if "redentials" in l])
    if time.monotonic() > ends - LIFE / 8:
        raise RuntimeError("the start took too long")
    expected = "that check warns after the renewal, or that writes go on past the old certificates' end"
    if code != 0:
        return not CONTROL, expected, f"check exits {code}: {line}"

    time.sleep(ends + 15 - time.monotonic())
    write = {"writer": "w", "seq": 1, "changes": [{"op": "increment", "key": "k", "name": "n", "by": 1}]}
    saved = until(lambda: any(o.call("/v1/changes", write)[0] == 200 for o in c.origins), 25)
    after = c.cli("check")
    note("past the old end:", *after)
    return (
        bool(saved),
        expected,
        f"check said '{line}', and then {'writes went on' if saved else 'no origin saved a write for 25 s'}",
    )


run(test, origins=3, secure=True)
