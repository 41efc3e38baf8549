# After a restore, `write` and undated senders brought erased rows back

**Found by** reading, as what [an earlier fix](resent-records-revived-erased-rows.md) had left. Three smaller faults were leads from reading.

**How it showed.** A file was written, one of its keys erased, and an older backup restored with the newer list. Writing the file again re-created the row. So did a named writer if the list could not date the erasure, and a source if release 0.2.0 took the list.

**Cause.** A change that could not be dated counted as new.

**Fix.** No such change is saved unasked.

| Sender | Now |
|---|---|
| `write` | Is refused at a line for a key that was erased since the backup, until `--erased` says skip or save. A followed file's bookmark keeps that it has caught up in this log, which ends the asking |
| A named writer | Gets 409 `key_erased`, up to the number that it had when the list was taken |
| A source, with a list of release 0.2.0 | Has those records set aside, until its feed has proved itself level |

An undated erasure that was lifted is now screened too, so its `erase` no longer undoes the `unerase`. A named writer's lifted `erase` is left out, where it became a `delete` that counted as a change with no source. `restore` counts the set-aside copies that it drops, also those past its limit of hashes.

**Tried and dropped**, on paper. Counting a bookmark's changes as offsets: a backup has no finished run, and a file that was first followed after the backup starts at another line. Hashing the older changes: the log may be gone, and the list would keep traces of erased data. Going by a file's time: a copy changes it.

**Test.** `ErasedRestoreTest`: `aFileThatIsWrittenAgain…`, `aFollowedFileAsks…`, `aNamedWritersChangeThatMayBe…`, `aListOfRelease020…`, `anUndatedErase…` and `aNamedWritersLiftedErase…`. The first was expected to fail, and wanted the command to succeed with no row. It now wants a refusal with nothing saved, as a user may also mean that line anew. No test reaches the limit of hashes. On three real origins, a follower that lived through a restore stopped at the first such line, and went on exactly with `--erased skip`.

**Still open.** A `Writer`, or a pipe under `--follow`, is not asked. `ErasedRestoreTest.aWriterThatSendsAgain…` is expected to fail.

**Cost.** A small `write` with no increments makes one more request, which carries its changes. A running follower stops after a restore if it meets such a key. `write` asks about those keys for good, also after further restores. So do named writers, and sources with no feed, after a list of release 0.2.0.
