# `write --follow` misread rotated numbers that start over

**Found by** an independent reading of the follower, and then shown by a test.

**How it showed.** The follower was down while `%m%d` went from 1231 to 0104. It saved 7 of 15 lines, and asked nothing.

**Cause.** Short numbers were taken to rise or fall for ever, so `0102` passed for older than `1229`.

**Fix.** Hours, days and months are padded with zeros. If any rotated file has such a number, the files are ordered by their times.

**Test.** `TailTest.numbersThatStartOverAreReadInOrder`.

**Cost.** Padded counters are ordered by time too.
