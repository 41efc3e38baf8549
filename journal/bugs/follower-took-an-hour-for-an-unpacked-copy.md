# `write --follow` took an hourly file for an unpacked copy

**Found by** an independent attempt to break [the fix for unpacked copies](follower-saved-an-unpacked-copy-after-all.md), which caused it.

**How it showed.** Files were named by the hour and packed late. After a stop, the follower asked whether `feed.jsonl.15` was a copy of yesterday's `feed.jsonl.15.gz`. Nothing was lost.

**Cause.** The rule "no rotation can have given it this number" holds only for numbers that count up from the newest file.

**Fix.** It is not applied where numbers are padded, and so may start over. Such files are still compared by their lines.

**Test.** `OldFilesTest.anHourBesideItsNamesake…`, which failed before. The finder's script was not kept, and so was not run again.

**Cost.** None.
