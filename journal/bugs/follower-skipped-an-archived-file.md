# `write --follow` skipped a file that was archived while it was down (partly open)

**Found by** an independent test of the write command.

**How it showed.** logrotate with `olddir` moved a file away of which no line was saved. The follower went on in the new file, and 100 of 300 lines were missing.

**Cause.** Any file holds a mark at its first line, so the new file passed for an edited copy.

**Fix.** If the path has passed to another file and the old one is nowhere, the follower asks. `--follow --resume` answers that nothing is missing. An empty rotated file, or the same time, shows that without a question.

**Still open.** Some lines were saved, and the new file starts with the very same. That is just how a file looks after a bad line was mended with an editor, which must go on with no question.

**Test.** `OldFilesTest.aFileThatWasArchived…`, and `.anEmptyFileThatWasCompressedIsNot` for the other side. `TailTest.aFinishedFileInACopiedFolder…` ended with just such a folder and required no question. It now requires the question, and each line once after the answer.

**Cost.** One question if a file with no line saved is replaced while nothing follows it, as when its first line is mended with `sed -i`, or its folder is copied without its times.
