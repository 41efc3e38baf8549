# A follower missed lines in files with two of logrotate's names

**Found by** an independent test of connectors, with real logrotate.

**How it showed.** Lines were never saved, while `check` said OK.

1. A producer that opens the file for each line made it anew just before logrotate's `create`. Logrotate moved that file to `feed.jsonl-2027010917.backup`. One line was lost within 8 and 51 rotations.
2. With `addextension .log`, the lines that a producer added to the renamed file were lost.

**Cause.** Both files were judged by their endings: the first as an editor's backup, and the second as packed in an unknown way.

**Fix.** The first name is a rotated one, and shows by itself that the file had the path. It is tracked even while empty. A file with the identity of a plain one is plain, whatever its ending.

**Test.** `LogrotateNamesTest`.

**Cost.** None. A follower that was down for a whole rotation with `addextension` still stops and asks.
