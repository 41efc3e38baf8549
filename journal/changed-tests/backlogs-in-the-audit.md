# The audit's model now has the rule for a feed's backlog

`python3 -m audit erasure --placed --seed 14` failed: change 52,632, a feed's `set_tags` 1.6 s after another sender had erased its key, never showed. The model applied every acknowledged change.
[The manual](../../docs/reference/erasure.md#a-feeds-backlog) says that such a change is set aside if the feed is over a second behind.

| Question | The record's answer |
|---|---|
| Was it set aside, or lost? | The digest of all three origins' logs is exactly that of the 106,503 changes that were sent, with this one replaced by an empty `remove_tags`. Only the screens for erasures write that |
| Was the feed behind? | Three proofs in a row had got 503. A host that had just applied the change gave a staleness of 1,850 ms, so the last proof's token was from 0.2 s before the erasure |
| Did table servers matter? | No. The origin screens a write before it asks them |

So the model was wrong. It now takes a change as doing nothing only if the origins list its offset as set aside, and `saved_once` and `whole_states` hold all else as before. Two new checks judge that list:

| Check | Fails if |
|---|---|
| `only_backlogs_set_aside` | A listed change brings no data, or no other sender had erased its key. The sources were no feed yet. A proof that was answered before the change was sent had passed the erasure. Outside a round of faults, such a proof's token was under 0.9 s old when the change was answered. An entry has another reason or a copy, or the origins' lists differ |
| `backlogs_stay_erased` | A change waited in the feed for over a second while its key was erased, and is not listed |

In a scenario with no erasures, any entry in the list now fails. `erasure` ends with one such backlog on purpose, after its faults, and five planted faults prove the checks on it.
Writing the first check showed [a fault in the product](../bugs/lagging-origin-took-a-feed-for-a-backlog.md).

**A second reader accepts it.** It excuses only what the manual does, and a change that is lost without being listed still fails `saved_once`.
It is loosest within a round of faults, where it takes the origin's word that the feed was behind, unless a proof had passed the erasure.
