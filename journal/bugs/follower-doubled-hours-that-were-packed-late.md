# `write --follow` doubled hourly files that `gzip -c` packed some hours later

**Found by** reading, and reproduced by a test that plays such rotations.

**How it showed.** Of 54 stories, 20 doubled lines, saved them out of order, or stopped a running follower for no reason. Some needed neither a stop nor names that wrap. More failed where the files showed no time of birth.

**Cause.** The time of packing was taken for a file's age in four places. The bookmark let go of a middle file instead of the oldest, and that passed for new once it was packed, as its name was compared with the oldest one kept. A finished file was not looked for among later times. Unread files were ordered by it. With no times of birth it was not noticed at all.

**Fix.** A sealed file is let go first. A late-packed file is compared with the newest finished one, and is not taken for new while an older one is plain or was packed later. A finished file is sought among all that were packed while a later one is plain. Packed hours come before plain ones. With no times of birth, a time that equals the ctime is that of the packing.

**Test.** `LatePackingTest`. I also ran it over 840 stories (15 first hours, 7 delays, 4 lengths of a stop, with and without births): none saved a line twice or out of order, or skipped one. It hides the times of birth in `Folder`; no such file system was tried.

**Cost.** The follower asks if a file is packed after four later ones were finished, and its name or birth does not show its age. It may also ask after a stop, if no line of the current file was saved.
