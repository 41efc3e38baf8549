"""feature_matrix.py CASE. A restore, a new standby, a takeover and a downgrade, while the newest feature is in question.

OLD_CHECKOUT names the release before that feature: 0.5.0 for release-5-1, and 0.4.1 for release-5. One of three origins is
either `down`, or `older`: on that release. No row may be taken by weaker rules than its source's, a majority must
be able to recover, and whatever waits must name the node.
"""
import subprocess
import sys

from rig import DIR, ENV, FILL, TM, Cluster, Node, inc, must, note, old, run, spawn

FORMER = old()
FEATURE = (
    "release-5-1" if "0.5.0" in subprocess.check_output([FORMER, "--version"], text=True, env=ENV) else "release-5"
)
FAULT = sys.argv[1]
assert FAULT in ("down", "older"), __doc__


def expect(holds: object, what: str) -> None:
    if not holds:
        raise AssertionError(what)
    note("ok:", what)


def awaiting(name: str) -> tuple[Cluster, Node]:
    """New origins that await rows, and the one that is down or older."""
    c = Cluster(name, 3, "--await-restore", start=False)
    odd = c.origins[-1]
    odd.tm = FORMER if FAULT == "older" else TM
    odd.flags += ["--preferred-leader"] * (FAULT == "older")
    for o in c.origins:
        o.start()

    def formed() -> bool:
        # A leader of 0.4.1 that awaits rows enables not even its own features, for which the others then wait.
        problems = [o["problem"] for o in c.o.get("/v1/origins").get("origins", [])]
        return [problem is None or "enable the feature" in problem for problem in problems] == [True] * 3

    must("the origins", formed)
    if FAULT == "down":
        odd.kill()
    else:
        must("the older origin to lead", lambda: c.leader() is odd)
    return c, odd


def bring_rows(c: Cluster, odd: Node, *command: object) -> None:
    """Runs a command that needs the feature."""
    p = spawn(f"{command[0]}-{c.name}", *command, "--origin", c.urls)
    if FAULT == "older":
        must("the command to name " + odd.name, lambda: f"upgrade of {odd.name}" in p.said())
        expect(p.poll() is None and not c.versions() and c.head() == 0, f"{command[0]} waits, and has brought nothing")
        expect(c.cli("check", ok=False, quiet=True).returncode, "check is not OK meanwhile")
        odd.roll().wait()
    expect(p.wait(120) == 0, f"{command[0]} ends well: {p.said()[-200:]}")
    expect(FEATURE in c.features(), f"{command[0]} has enabled {FEATURE}")


def counts_on(c: Cluster, odd: Node, n: int) -> None:
    c.write(inc("c"))
    if odd.p.poll() is not None:
        odd.start()
    c.wait()
    for o in c.origins:
        must(f"the count at {o.name}", lambda: o.read("c").get("rows") == [{"n": str(n)}])
    chains = {o.get(f"/v1/chain?at={c.head()}").get("chain") for o in c.origins}
    expect(len(chains) == 1, f"all origins of {c.name} count {n}, on one chain")


def end(*clusters: Cluster) -> None:
    for c in clusters:
        for o in c.origins:
            o.kill()


def with_one_click(name: str, tm: str) -> Cluster:
    c = Cluster(name, 1, tm=tm).wait()
    c.publish(FILL)
    c.write(inc("c"))
    return c


def restore_and_standby() -> None:
    p = with_one_click("p", TM)
    p.cli("backup", "--to", DIR / "backup")
    r, odd = awaiting("r")
    bring_rows(r, odd, "restore", "--from", DIR / "backup")
    counts_on(r, odd, 2)
    odd.roll(FORMER)
    must("the downgraded origin to exit", lambda: odd.p.poll() is not None)
    # Release 0.4.1 stops at its log's files, before it comes to the feature.
    why = "upgrade this node" if FEATURE == "release-5-1" else "log format version 2 is unknown"
    expect(why in odd.p.said(), "an origin that is downgraded after it says why it exits")
    odd.tm = TM
    counts_on(r, odd, 3)
    end(r)

    s, odd = awaiting("s")
    bring_rows(s, odd, "follow", "--from", p.urls, "--until-end")
    s.cli("sources", "retire", "tidemark.followed")
    counts_on(s, odd, 2)
    end(p, s)


def takeover_and_downgrade() -> None:
    """The primary lacks the feature, so the standby does too, and nothing may wait for it."""
    p = with_one_click("q", FORMER)
    s, odd = awaiting("t")
    s.cli("follow", "--from", p.urls, "--until-end")
    end(p)
    s.cli("sources", "retire", "tidemark.followed")
    counts_on(s, odd, 2)
    expect(FEATURE not in s.features(), "the takeover has not shut out the primary's subscribers")
    warned = "none can be downgraded" in s.cli("status", ok=False, quiet=True).said
    expect(
        warned == (FEATURE == "release-5" and FAULT == "down"), f"status says whether the way back is closed: {warned}"
    )
    if FAULT == "down":
        odd.kill()
    back = s.origins[1].roll(FORMER)
    if FAULT == "down":
        # A restarted origin of any release waits for every peer.
        must("its wait", lambda: back.p.poll() is not None or f"Waiting for {odd.name}" in back.p.said())
        odd.start()
    must("the downgraded origin", lambda: back.ready() or back.p.poll() is not None)
    expect(warned == (back.p.poll() is not None), "and the downgrade goes as it said")
    if warned:
        back.roll().wait()
    counts_on(s, odd, 3)


def scenario() -> tuple[bool, str]:
    restore_and_standby()
    takeover_and_downgrade()
    return (
        True,
        f"{FEATURE} holds through a restore, a new standby, a takeover and a downgrade, with one origin {FAULT}",
    )


run(scenario, limit=600)
