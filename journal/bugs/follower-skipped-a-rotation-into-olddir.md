# A follower skipped a rotation into a subfolder

**Found by** an independent test of connectors, with random settings of real logrotate.

**How it showed.** A follower missed two rotations. Its own file lay beside the path, or was put back there as it asked. The second file lay in `olddir`, and its lines were skipped unasked.

**Cause.** Subfolders were searched only if the known file was missing.

**Fix.** After any rotation that it did not watch, the follower asks about each file in a subfolder that was written since its record.

**Test.** `LogrotateNamesTest.anUnseenRotationIntoASubfolderIsAQuestionThoughTheKnownFileIsBeside`.

**Cost.** A spare copy that was made in a subfolder meanwhile is a question too, unless it is plainly a copy of the known file.
