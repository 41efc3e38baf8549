#!/usr/bin/env python3
"""Two machines upload one build. One still has last week's command line, which lacks --expires-column.
The manual says that a part with other options gets `parts_differ`, so no table may go live in which half the tags never expire. --control gives both the flag."""

import time

from rig import CONTROL, Cluster, file, run, spawn


def scenario():
    c = Cluster().wait()
    deadline, commands = int(time.time()) + 3600, []
    for part in (1, 2):
        rows = file(
            f"part-{part}.csv", "key,consent,until\n" + "".join(f"user-{part}-{i},yes,{deadline}\n" for i in range(100))
        )
        flags = ["--expires-column", "until"] * (part == 1 or CONTROL)
        commands.append(
            spawn(
                f"part{part}",
                "publish",
                rows,
                *flags,
                "--part",
                f"{part}/2",
                "--id",
                "night",
                "--at",
                0,
                "--expect-rows",
                200,
                "--wait",
                "--timeout",
                "30s",
                "--origin",
                c.urls,
            )
        )
    codes = [command.wait(90) for command in commands]
    if any(codes) and not CONTROL:
        return not c.versions(), f"expected a refusal and no version, got exits {codes} and {c.versions()}"
    got = c.o.read("user-1-7", "user-2-7", expires=True)
    return (
        got.get("expires") == [{"consent": deadline}] * 2,
        f"expected a refusal, or one deadline in both parts' rows, got exits {codes}, {got.get('rows')} and deadlines {got.get('expires')}",
    )


run(scenario)
