# `write --follow` guessed which rotated files were done

**Found by** three independent tests, of the feeds, of other systems' bug reports, and of assumptions.

**How it showed.** A whole rotated file was skipped or saved twice when its time changed. The copy of a copy-and-truncate was skipped. A late line in a renamed file was lost. An edit that left a backup doubled the file.

**Cause.** The note held one file. Every other was judged by its time, and the same inode was believed without looking for a copy.

**Fix.** The note keeps the current file and four finished ones, each with inode, birth time, offset and print. Finished files are read on as they grow. The order comes from the names, in the direction that the known files bear out. The folder is judged before and after each read, and two readings that last 4 s are a question. gzip files are read.

**Tried and dropped.** Matching a vanished file to any that holds its lines: in a feed of equal lines a deleted file took a newer one's place, and 16 of 200 random stories went wrong. A match must now lie between its neighbours. The first version read a file twice if the path was a link to it, which an independent test found. A run with the real logrotate showed that files which were removed unread passed in silence. Waiting for an emptied file to show its first line missed the next rotation when the copy was empty.

**Test.** `TailTest`: each case, a note that 0.2.0 wrote, and random stories with logrotate's settings (1,000 seeds were run once). The scripts failed on 0.2.0 and now hold. One needed the follower to exit at a gzip file, and uses xz now.

**Cost.** The note is format 2, about 300 bytes in each write, and 0.2.0 cannot read it. A spare copy under a rotated name stops the follower. A line that is added to a file older than the four is not seen.
