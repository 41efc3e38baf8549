"""A build turns a tag from text into a counter and empties a wide row. Writers then increment the one and fill
the other, and the build is rolled back. A counter is an integer and a row has at most 4 MiB, so hosts must serve only
values that someone wrote, in rows within the limit, or the rollback must be refused. In the control the older version fits the writes."""


from jobs import cut, publish, served, start
from rig import CONTROL, inc, noise, run

WIDE = 3 << 20


def scenario():
    old = {"cap": {"n": "10" if CONTROL else "abc"}, "wide": {"a": noise(1, 100 if CONTROL else WIDE)}}
    c, host = start(old)
    stamp, rows = cut(c, "input")
    publish(c, "night", {**rows, "cap": {"n": "0"}, "wide": {"a": "1"}}, stamp, "--force=size")
    c.write(inc("cap", 3))
    c.write({"op": "set_tags", "key": "wide", "tags": {"b": noise(2, WIDE)}})
    c.cli("rollback", "--wait", ok=CONTROL)
    cap, wide = served(c, host, "cap", "wide")
    size = sum(len(name) + len(value) for name, value in wide.items())
    held = (cap["n"] == "abc" or cap["n"].isdigit()) and size <= 4 << 20
    return (
        held,
        f"expected a written value or an integer, and a row of at most {4 << 20} bytes, got {cap['n']!r} and {size} bytes",
    )


run(scenario)
