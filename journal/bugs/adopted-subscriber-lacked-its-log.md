# An adopted subscriber could not rebuild its table from its disk

**Found by.** An independent test of the fix for [a restart beside new origins](restart-beside-new-origins-went-back.md), which caused it. 0.2.0 did not have it.

**How it showed.** A subscriber was adopted after a restore, and later restarted with no source. It went back to the backup's state, or stayed unready if a version had been published since.

**Cause.** While the former log was kept, the new one was followed in memory alone. The adopted snapshot became the checkpoint, and the log that had rolled it forward never reached the disk.

**Fix.** The new log is written beside the former under an interim name. It takes the former's place, with its catalog, before the switch.

**Tried and dropped.** Making the checkpoint obsolete at the switch. The gap then stays until the next checkpoint is written, and the script still failed.

**Test.** `RestartStoriesTest.powerLostAtASwitchItRebuildsWhatItHasAdopted`, which fails without the fix. Both cases of the script hold, as does its control.

**Cost.** A subscriber that awaits `adopt` holds two logs, each within the log's limit on disk. As at any switch, a slow disk is waited for 2 s at most.
