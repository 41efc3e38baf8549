"""A scheduler repeats a `publish --merge --id` that had succeeded, after the job released its cut. With the same id,
rows and stamp it must report the version that was published. The control does the same with `--changed-only`."""


from rig import CONTROL, inc, run
from story import Site


def scenario():
    site = Site()
    site.by("service", inc("u0"))
    cut = site.cut()
    site.by("service", inc("u0"))
    flags = ["--changed-only" if CONTROL else "--merge", "--id", "scores-1"]
    site.build(cut, [{"key": "u1", "tags": {"score": "0.7"}}], *flags)
    again = site.cli("publish", cut, "--wait", *flags, ok=False)
    return (
        again.returncode == 0 and len(site.versions()) == 2,
        f"expected exit 0 and two versions, got {again.returncode} and {again.said[-120:]!r}",
    )


run(scenario)
