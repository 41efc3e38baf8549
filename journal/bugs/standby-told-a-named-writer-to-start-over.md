# A standby, or its backup, told a named writer to send everything again

**Found by** an independent test of the operator's tools.

**How it showed.** After the restore of a standby's backup, a writer at 111 got `next_seq` 1. It did as the manual says, and a counter ended at 220 for 120.

**Cause.** `follow` copies the writes, but not their writers' numbers. An unknown name was answered as after a restore from before its first write.

**Fix.** Where `tidemark.followed` exists, the cluster cannot know, so it says that: `writer_not_copied`, with no `next_seq`.

**Open in 0.3.0,** and since [closed](../writers-at-a-standby.md). The writer is not told which of its writes the table lacks. With the script changed to start at 1 with its new writes, none is doubled, and the ten after the backup are missing. `andLearnsWhich…` is expected to fail.

**Tried and dropped**, on paper. Copying the numbers: a writer that follows the manual and starts at 1 would then be refused, or have its write taken for a retry.

**Built and dropped.** Copies carried each writer's last number, and a name that was new here could go on after that number or start at 1. On real processes a writer with 10 copied writes
was rightly told `next_seq` 11. But one that had started at 1 at the standby, and saved 3, lost them to the restore of an earlier backup, and its fourth got `number_too_old` with `next_seq` 11.
That tells it that its writes are saved, where today's answer says that the cluster cannot know. A number does not say in which cluster's counting it was given.
Only one counting for each name would be safe. That takes away the start at 1, which the manual asks for and a move from release 0.2.0 needs, and was not built.

**The message** told every such writer not to send its writes again. A writer that began at the standby after its backup would so have given up all of them. It now says what to do in each case:
`OvertakeTest.aWriterThatBeganAfterTheStandbysBackupIsToldToSendAllAgain`.

**Test.** `OvertakeTest.aNamedWriterIsNotTold…`, which failed before. It also has the other side: number 1 is saved, and a later skip gets `next_seq`.

**Cost.** In such a cluster a new writer's second write gets this code if it overtakes the first, as does one whose every write a restore has lost.
