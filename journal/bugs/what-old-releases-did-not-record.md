# Three faults that only an old release could mend

**Found by** a review of the limits that the manual lists. [The manual](../../docs/reference/earlier-releases.md) has the safest steps for each.

## A backup of 0.2.0 whose table lacks a source's first records

- **One run:** a build created the source at offset 99, and 0.2.0 then rolled back to before it. The restore should report 100 missing records.
- **The other:** the build that created the source had these very rows, as its job had filtered those records out.
- **Why not refuse both:** the rows and the offset are all that the backup has. Every backup of that release with a source would be refused, or fail `check` until a build by offsets, which many tables never have. The restored table is exactly the one that was served.
- **Test:** `AdmissionTest.aBackupOfTheFormerReleaseShowsThatItsTableIsFromBeforeAStart`, which is expected to fail.

## A file that 0.2.0 saved, and that is then corrected

- **One run:** one line of a saved file is corrected. Its other lines must not be saved again.
- **The other:** the saved file was an unrelated one.
- **Why not refuse both:** that release kept only a hash of the whole file, which matches in neither. Every new file would be refused for good.
- **Fixed in part:** A second reader noted that a refusal need not last for good. While a table has runs of 0.2.0 and no new named load, `write` now asks about any other bytes with increments, until `--again` answers. The origins say so in an optional last field of their answer.
- **Still open:** A file that is corrected after that answer, or after any new named load. A backup or a standby does not show which release kept a run, so nothing is asked there. To ask while any such run is kept would stop jobs that have worked since 0.4.0, as 20,000 later runs must come before it is evicted.
- **Test:** `ReleaseTwoLoadsTest`, on a folder that the real 0.2.0 wrote. Its first case fails without the fix, and its second is expected to fail.

## A rollback on 0.3.0 after the way back

The origins of 0.3.0 decide a rollback alone, and accept it for either of the two versions before the live one. No program of a later release is asked.
So only further publishes can put the old table out of reach, and the manual asks for them. A command that made them would leave the same gap until it had finished.

These were tried against the programs of 0.3.0:

| Attempt | Result |
|---|---|
| Publish there with this release's code, as one command would | 0.3.0 rejects the request's newer fields, so that command would need a second publishing client |
| Publish again at once | It took 2 s for 209 rows. A rollback after the second publish still dropped the write |
| Hold rollbacks off with `rollout pause` | 0.3.0 pauses only a rollout in progress |

The loss is reported and can be undone: `set-aside` named the moved source, and one more publish of the backup brought the write back.
`BesideReleaseThreeNightsTest.aRollbackThatDropsTheMovedWritesIsRefusedAfterOnePublish` is expected to fail. So is that class's test of `?table=`.
