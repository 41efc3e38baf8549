"""A model gives each of 2,000 rows the scores `f1` to `f40`, which change every night, and three rows in four also have `f99`.
Tonight's job loses that column. A tag that vanishes from over half of the rows gets `content_ruined`.
The control's model has 20 scores."""


from jobs import cut, publish, served, start
from rig import CONTROL, FILL, noise, run

SCORES = 20 if CONTROL else 40


def night(seed, whole):
    names = lambda i: [*range(1, SCORES + 1), *([99] if whole and i % 4 else [])]
    return {f"p{i}": {f"f{n}": noise((seed, i, n), 4) for n in names(i)} for i in range(2000)}


def scenario():
    c, host = start(night(1, True))
    stamp, _ = cut(c, "input")
    done = publish(c, "night", {**FILL, **night(2, False)}, stamp, ok=False)
    left = sum("f99" in row for row in served(c, host, *night(1, True)))
    return (
        left == 1500,
        f"expected a refusal, got the exit status {done.returncode} and `f99` left in {left} of 1500 rows",
    )


run(scenario)
