# Once its cut had ended, a build from before a source's start passed

**Found by** an independent test of the core.

**How it showed.** A job exported version 1. Version 2 then started a source, and alone had its first 100 records. The job's build was refused while its cut was held. After the cut ran out, or was released as the refusal advised, it passed, and those rows were gone with `check` OK.

**Cause.** Only a held cut said which version a job had read. Without one, the live version was assumed.

**Fix.** The control state keeps `Tenures`: how far each of the last 1,000 versions can have been read. A publish also names its cut, so a later one at the same position does not speak for it.

**Tried and dropped**, on paper. The version in `_stamp.json` would miss `--at`, and stamps that 0.2.0 wrote. The position at which a version went live does not decide on a quiet log.

**Wrong guess.** At first any held cut spoke for a typed position. The test then passed the old build, as it had looked at the rows through a new cut.

**Test.** `UnreadRecordsTest.alsoOnceItsCutHasEnded`, on a busy and a quiet log, failed before. The script holds, also with `--release`.

**Cost.** The control state grows by a few bytes a version. If no change lies between a cut from before the start and one from after, the later build passes only by the stamp file of a cut that is still held.
