# A standby kept a dropped table, and served it after a failover

- **Found by** an independent test of the operator's tools.
- **How it showed:** Users that had been erased from all tables since came back with it.
- **Cause:** Only the record of the drop was copied.
- **Fix:** A table's own follower drops it if its seed names a dropped log, unless it has taken over, or has subscribers, builds or changes of its own.
- **First attempt:** Any follower did so, and looked only at the retirement and direct writes. An independent test of that change lost a live table: an old `follow` service had returned after a failover. It also lost a renamed copy.
- **Test:** `DroppedTableBackupsTest.aStandbyDropsItsCopyUnlessItHasTakenOver`.
- **Cost:** A standby is no protection from a mistaken drop. A backup is.

A later independent test found two gaps. The second is open.

- A rollback that `follow` has repeated counted as the standby's own build, so the table stayed. A fix that knew it by its id failed its own test, and was taken out. `StandbyState` has since gone by the build behind each version, which ended this in 0.5.0, though it stayed listed. `DroppedTableBackupsTest.aRollbackThatAStandbyHasRepeatedIsNoBuildOfItsOwn` and the script `standby-keeps-a-table-that-was-rolled-back` hold it to that.
- A snapshot in the form of 0.4.0 does not say whether the standby took a source's records of its own, so such a table is dropped. `UnnotedOwnChangesTest` shows it. Left to try: count a table as used if it had a source before the strict rules were enabled.
