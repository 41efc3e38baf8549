"""A writer wrongly sets consent to "no" and deletes rows. A later `publish --merge` rightly sets "no" for one of those
users, and deletes another. A revert must give each row what it would hold without the writer, or name it. In the
control the writer's values differ from the job's."""


from rig import CONTROL, run
from story import Site, next_second, tags


def scenario():
    site = Site()
    since = next_second()
    if CONTROL:
        site.by("etl", tags("u1", consent="BAD"), tags("u2", consent="BAD"), tags("u3", consent="BAD"))
    else:
        site.by("etl", tags("u1", consent="no"), {"op": "delete", "key": "u2"}, tags("u3", consent="no"))
    site.build(site.cut(), [{"key": "u1", "tags": {"consent": "no"}}, {"key": "u2", "deleted": True}], "--merge")
    done = site.revert("etl", since)
    want = {"u1": {**site.rows["u1"], "consent": "no"}, "u2": None}
    got = {key: site.row(key) for key in want}
    wrong = [key for key in want if got[key] != want[key] and f'"{key}"' not in done.said]
    return not wrong, f"expected {want} or those rows named, got {got} and exit {done.returncode}"


run(scenario)
