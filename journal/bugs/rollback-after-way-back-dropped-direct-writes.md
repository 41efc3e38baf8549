# A rollback after the way back dropped direct writes

**Found by** an independent test of the latest fixes.

**How it showed.** The way back's publish was rolled back on the old cluster, with bidders still on the new one. The follower published that table, and confirmed writes were gone without `--drop-direct-writes`.

**Cause.** The follower looked only for direct writes since the last table that it took. The old cluster has them in that one build, and not in its log.

**Fix.** For a rollback it looks for those since the table that is restored, and stops if the rows differ.

**Test.** `ReloadTest.aRollbackOfTheTableThatHeld…`. `aTableThatHolds…` rolls back to a table that has the writes. The script holds with release 0.2.0 as the old cluster.

**Cost.** Writes that were given up with `--drop-direct-writes` are asked about again after a rollback to a table from before them.

**The build after that rollback** still dropped them, as a later independent test showed: only the live version was asked whether it is a rollback. Now every version since the last one taken is, and so is any rollback that it restores. `ReloadTest.norDoesTheBuildAfterThatRollback` shows the first. The finder's script kept 0 of 10 increments, and now keeps all.

**A build with no rollback before it** could still drop them: its job may read an earlier cut, or a warehouse. The list of versions does not say what a build read. So a table with equal rows is now taken but settles nothing, and every later table is compared until the operator gives `--drop-direct-writes`. `ReloadTest.aTableThatHolds…` shows it, in place of its step that expected the next build to be taken. The cost is that the way back's follower stops at the old cluster's next build.

**Open in 0.3.0,** and since [closed](../way-back.md). The old cluster itself takes such a build, as its log knows nothing of those writes. Release 0.2.0 cannot be changed, and checks no rollback, so a fix must put them into its log. `ReloadTest.aBuildByOffsetsAlone…` is expected to fail.

Three ways to do that were tried by sending their writes to a real 0.2.0 that was being followed. A row had a counter `n` with 10 direct increments and 6 from a source, and `m` with 6 from the source. Five of each came after the write. A right build from a warehouse followed.

| Sent to the old cluster | Result | Why it fails |
|---|---|---|
| The row, as for an erased key | `n` was 11 for 16, and `m` 1 for 6 | 0.2.0 applies what a build lacks on top of it, so the row wipes out the source's later changes |
| The tags that differ | `n` was 11 for 16 | The same, for any tag that both change |
| The direct writes themselves | Right there. The new cluster counted 26 | The follower copies them back, which a mark could prevent. But they land after the source's later changes, so a direct `set_tags` undid a source's later one. And the new cluster's log drops them after its retention |

Each trades these writes, which the new cluster still has, for others that are lost or wrong in both. None was kept.
