"""A writer wrongly removes lookalike:1 from a user. A `--merge --replace lookalike:` then says that the user's list is just
lookalike:2. Reverting the writer must not bring lookalike:1 back unnamed. In the control the merge names it with a null."""
from rig import CONTROL, run
from story import Site, next_second


def scenario():
    site = Site(**{"lookalike:1": "1"})
    since = next_second()
    site.by("etl", {"op": "remove_tags", "key": "u1", "names": ["lookalike:1"]})
    line = {"key": "u1", "tags": {"lookalike:2": "1", **({"lookalike:1": None} if CONTROL else {})}}
    site.build(site.cut(), [line], "--merge", "--replace", "lookalike:")
    done = site.revert("etl", since)
    got = sorted(name for name in site.row("u1") if name.startswith("lookalike:"))
    return got == ["lookalike:2"], f"expected the merge's list ['lookalike:2'], got {got} and exit {done.returncode}"


run(scenario)
