# The model of reverts, and rows that a revert had to leave

`PastPropertyTest` failed story 199. A key's erasure stands. One writer increments it and is reverted, which leaves the row and names it. Another writer deletes the row and is reverted.
The product named the key again, as without the deletion it would hold the increment. The model named none, as it counted the increment as taken back.

The design gives a row "the state before, plus every other change". The state before the deletion had the increment, so the model was wrong.
It now starts where the changes that it leaves out begin. What a revert before that point had to leave in an erased key's row stays there.

Every assertion, story and seed is unchanged. The new rule applies only to a key whose erasure stood at an earlier revert, and the answer there is still exact.
It was written by a reader of the product, so that one rule is not independent.

`wrong_tags.py` has a revert that leaves one tag to a build, and expected it to exit with 0. It now expects 1, that exactly one row is named, and that the version goes live.

A second reader accepts both. The new rule only makes the model name or keep more of a key that an earlier revert had already named, and the manual now says so.

The model also expects two more kinds of row to be named: one with no tags whose existence is in doubt, and one in which a reverted change may have hidden a job's value though the values agree. The comparison is still exact.

A revert of new changes now makes a version even if no row differs, and so does the model's. A story can then roll that version back, so its later steps may differ for the same seed.
A second reader finds both of these as strict.
