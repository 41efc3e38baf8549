#!/usr/bin/env python3
"""A build gives each of 20,000 users three of 3,000 interests, whose names are plain words. `diff` promises to count exactly the rows
that gain each tag, so every count that it lists must be right, and it must not leave out a tag that more rows gained than a listed one.
--control: there are 400 interests."""
import collections, random, string
from pastlib import start
from rig import CONTROL, js, run


def main():
    dice = random.Random(1)
    words = ["".join(dice.choices(string.ascii_lowercase, k=8)) for _ in range(400 if CONTROL else 3000)]
    old = {f"user-{i}": {"a": "1"} for i in range(20000)}
    new = {key: {**row, **{word: "" for word in dice.sample(words, 3)}} for key, row in old.items()}
    c = start({})
    c.publish(old, "--force")
    c.publish(new, "--force")
    true = collections.Counter(word for row in new.values() for word in row if word != "a")
    listed = {
        tag["name"]: tag["gained"] for tag in js(c.cli("diff", 2, 3, "--json", quiet=True).stdout)["tags"]["tags"]
    }
    wrong = [(name, count, true[name]) for name, count in listed.items() if count != true[name]]
    missed = [name for name, _ in true.most_common(10) if name not in listed]
    return not wrong and not missed, (
        f"expected exact counts and the ten most gained tags, got {len(wrong)} of {len(listed)} counts wrong"
        f" (name, listed, true: {wrong[:2]}) and {len(missed)} of those ten missing"
    )


run(main)
