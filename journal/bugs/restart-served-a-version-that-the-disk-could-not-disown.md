# A restart served an earlier version, as the disk had missed the switch

**Found by.** The manual's own caveats, and reading.

**How it showed.** A disk takes no write while its subscriber switches to a rollback. Restarted with no source, the subscriber serves the version that was undone.

**Cause.** The file `served` still names that version. And a file that gave a read error was taken for a missing one, so the catalog on the disk decided, which may be seconds out of date.

**Fix.** A file that cannot be read, or at the start cannot be written again and synced, vouches for nothing. That covers a disk that is still at fault.
**A disk that works again at the restart is still open.** Such a disk is, byte for byte, that of a subscriber that was killed just before the rollback, and that one must serve.
No rule at the restart can tell them apart. The ways out are worse: to distrust the file after any unclean stop leaves every crashed host unready, to hold the switch until the disk answers serves the undone version for certain, and never to serve without a source makes an outage of the origins one of every restarted host.

**Test.** `RestartStoriesTest.aNoteOnABadSectorVouchesForNothing`, and `.aDiskThatStillTakesNoWrite…`, which failed before the file was written again. `.aRollbackThatTheDiskMissedIsNotUndoneByARestart` shows the rest, and is expected to fail.

**Cost.** A subscriber that cannot read or write the file stays unready until it has a source.
