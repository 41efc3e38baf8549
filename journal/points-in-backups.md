# Points in stamps, backups and lists of erased keys

**The problem.** Origins that go back to old copies use positions again. `adopt` subtracted positions of two histories, and said that none of ten changes would be given up.
`restore` compared erasing batches and wall clocks. Tests written against that code showed three more faults:

- A stamp from a lost version passed if no change had been lost, as the chain was the same.
- A standby's list let an erased row be restored from another history's backup, since it had copied the erasure earlier by the clock.
- A list that was 130 erasing batches behind a subscriber's backup removed a row that had been written again.

| What | Now carries | Compared by |
|---|---|---|
| A cut and its stamp | The point at which it was taken | The origin refuses one that its log has not come through |
| A backup | The epochs that led to its last change, in its cursors | The position at which two histories part |
| A list of erased keys | Its own epochs, and a standby's those of the followed log | The same |
| A restored cluster | The backup's epochs | The same, against each subscriber's report |

A bare point is not enough for a backup: its reader is as a rule in a later epoch, and only the epochs before show where the two parted.

**The chain stays in the stamp.** Jobs of 0.3.0 copy `log_id`, `position` and `chain` by name, and a point is forgotten after 256 leaders.

## How a standby learns the followed log's epochs

| Option | Verdict |
|---|---|
| A point in the follower's mark | Says nothing to a backup from an earlier epoch, and a mark has 256 bytes |
| Matching the positions of erasures | Another guess |
| A field in every copy | Right, but on the busiest path, for something that changes once an election |
| `/v1/chain` lists the epochs since the follower's place, and it adds them to its seed before copying | **Chosen.** It asks for that chain anyway |

## What is left without points

Data of earlier releases, and histories over 256 leaders apart. `EarlierOverlap` then goes by erasing batches with equal chains, which is proof. The wall clocks are gone, so a
standby's list with no epochs goes by positions alone. That is weaker than 0.3.0 where the standby copied a later history, and equal where it copied the abandoned one.
`adopt` says that it cannot tell if the backup has no epochs, or none of the 16 that a subscriber reports.

**Tests.** The three faults above are in `OldCopiesTest`. `AdoptionTest` and `adopt-compares-two-histories.py` have the first.

**Later.** Going by positions alone [brought erased rows back](faults-found/backups-and-stamps.md#erased-rows-came-back), and is gone.
