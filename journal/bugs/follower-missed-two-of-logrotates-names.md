# A follower missed lines in files with two of logrotate's names

**Found by** an independent test of connectors, with real logrotate.

**How it showed.** Lines were never saved, while `check` said OK.

1. A producer that opens the file for each line made it anew just before logrotate's `create`. Logrotate moved that file to `feed.jsonl-2027010917.backup`. One line was lost within 8 and 51 rotations.
2. With `addextension .log`, the lines that a producer added to the renamed file were lost.

**Cause.** Both files were judged by their endings: the first as an editor's backup, and the second as packed in an unknown way.

**Fix.** The first name is a rotated one, and is read unasked, even while empty, if the follower saw a second file come to the path. A file with the identity of a plain one is plain, whatever its ending.

**Failed attempt.** The first fix trusted the name alone. An independent test of it had an operator's copy with such a name saved twice, and the file read out of turn among dated ones. It also lost lines with `addextension` and `olddir` together, as a search of subfolders passed over unknown endings. With `compress`, the ending `.log.gz` stopped it. All four are mended.

**Test.** `LogrotateNamesTest`.

**Cost.** None. A follower that was down for a whole rotation with `addextension` still stops and asks.
