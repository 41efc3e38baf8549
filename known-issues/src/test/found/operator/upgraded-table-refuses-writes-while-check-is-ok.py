"""Under 0.4.1 a standby takes over, and `follow --until-end` then runs once more. The table is in use, and takes writes.
A rolling upgrade is just a restart (upgrading.md), so it must still take them afterwards, or `check` must say why not.
The control leaves out that last `follow`."""


from rig import CONTROL, Cluster, FILL, TM, js, old, put, run, until


def scenario():
    former = old()
    p, s = Cluster("p", 1, tm=former), Cluster("s", 1, "--await-restore", tm=former)
    p.wait().publish(FILL)
    s.wait().cli("follow", "--from", p.urls, "--until-end")
    s.cli("sources", "retire", "tidemark.followed")
    s.write(put("own", {"a": "1"}))
    p.write(put("late", {"a": "1"}))
    if not CONTROL:
        s.cli("follow", "--from", p.urls, "--until-end")
    s.write(put("own", {"a": "2"}))
    s.tm = TM
    s.o.roll().wait()
    body, last = {"writer": "w", "seq": 1, "changes": [put("own", {"a": "3"})]}, []
    saved = until(lambda: last.append(s.o.call("/v1/changes", body)) or last[-1][0] == 200, 20)
    check = s.cli("check", ok=False)
    return bool(saved) or "follow" in check.said, (
        f"expected a saved write, or a check that names the cause, got {last[-1][0]} {js(last[-1][1]).get('error', '')} and {check.said}"
    )


run(scenario)
