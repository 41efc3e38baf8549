"""A warehouse job counts all 1,000 increments, works out the counters' deadlines itself, and by mistake stamps its
build with the offset 500. A stamp that the build clearly contradicts is rejected, and no change is applied twice.
In the control the job's deadlines are those of the log."""

import time

from jobs import publish, served, start
from rig import CONTROL, FILL, inc, run


def scenario():
    c, host = start()
    end = int(time.time()) + 20 * 3600
    changes = [{**inc(f"u{i % 100}", expires=end), "offset": i} for i in range(1000)]
    if c.send({"source": "tags-0", "after": -1, "through": 999, "changes": changes})[0] != 200:
        raise RuntimeError("the records were refused")
    own = end if CONTROL else end + 1
    build = {**FILL, **{f"u{i}": {"a": str(i), "n": ("10", own)} for i in range(100)}}
    done = publish(c, "night", build, {"next_offsets": {"tags-0": 500}}, ok=False)
    total = sum(int(row["n"]) for row in served(c, host, *(f"u{i}" for i in range(100))))
    return total == 1000, f"expected a total of 1000, got the exit status {done.returncode} and {total}"


run(scenario)
