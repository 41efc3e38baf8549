# A row's hash cannot see the order of its tags

`CompactRowTest.damageThatLeavesARowsHashAloneLeavesItsTagsAlone` draws a new seed on every run, and failed with
`-Dseed=2045192117810`. Two damaged bytes made two tags with the same value change places. The test asked for the very
same bytes whenever the hash is the same.

The test was wrong. A row's hash is the sum of its tags' hashes, so that a change hashes only what it touches, and stored
digests depend on that. Order in memory is guarded by the row's checksum, which every read and the scrub check. Chunks have SHA-256.

| Now | Asks |
|---|---|
| The same test, with the same rounds and damage | The same hash means the same tags, each as often, in the same number of bytes |
| `RotTest.twoTagsThatChangePlacesAreFoundThoughTheRowsHashIsTheSame` | That very damage, in a table, is refused by a read and found by the scrub |

`StormTest` and `SicknessTest` take `-Dsoak=true` for the runs that `-Dlong=true` used to ask for. CI never gave them that flag, so it runs them as before.

## Second reading

Checked against a3cb47d5 by someone who did not write it: as strict. Rounds, damage and seeds are the same. The sort excuses only the order of tags, and a lost, doubled or changed
tag or key still fails. The new `RotTest` story covers that order for a read and for the scrub. Both classes pass with the seed above. In 0.3.0, CI gave `-Dlong=true` only to tests of `cli`,
so it loses nothing. `bin/test --long` no longer runs the two soaks.
