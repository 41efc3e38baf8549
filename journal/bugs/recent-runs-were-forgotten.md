# Recent runs were forgotten early

**Found by** an independent test of the fixes to `write`.

**How it showed.** After 150 other runs, 4 of 30 reordered files counted twice. The manual said "several hundred".

**Cause.** A run's whole sketch was stored under each of five keys, in 1,024 notes that held about two each. Chance decided which were pushed out.

**Fix.** Runs take turns in 1,000 bookmarks, each stored once. 256 more lead from keys to those, with room for about 14,000 keys where 5,000 are in use.

**Tried and dropped.** Only weighed: more hashed notes, which would still forget by chance.

**Test.** `EarlierRunsTest`.

**Cost.** 1,257 bookmarks in place of 1,024. A run makes four more requests, and one for each run that it finds. Runs that begin at once contend for one counter.
