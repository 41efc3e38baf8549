# `write --follow` saved an old file again once it was compressed

**Found by** an independent test of the write command.

**How it showed.** Files were rotated to `.01`, `.02` and so on, and the one six back was packed with `gzip -c`. Three of nine days counted twice, with no fault and no warning.

**Cause.** Since `rotated-numbers-that-start-over.md`, padded numbers were ordered by time. Packing gave a file that was older than all marks a new time, and any file fits a mark at its first line.

**Fix.** The time of a file that was written at or after its birth, and is packed, is only that of its packing. Such a file is old if its name says so and the current file is still there uncompressed, in a feed that rotates by renaming. Where it could pass for the current file and nothing shows which it is, the follower asks.

**Tried and dropped.** The first fix trusted a higher number. The new test showed that hour 22 then passed for newer than hour 05. The time in gzip's header was weighed: it has whole seconds only, and Java writes none.

**Test.** `OldFilesTest.anOldFileWithAPaddedNumber…` and `.itIsAQuestionIfItMayBeANewOne`. `.hoursThatStartOver…` is the other side.

**Cost.** A question where files get a new time from their packing, and their names start over or cannot be compared, or the feed is copied and truncated. It needs a file system that keeps times of birth.
