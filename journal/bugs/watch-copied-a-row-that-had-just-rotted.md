# A watch copied a row that had just rotted

**Found by** CI, in one run of `WatchModelTest.watchersOnThreadsOfTheirOwnDoToo`.

**How it showed.** At a `Synced`, a watcher had a key or value with one flipped bit. Repeated, the test failed 6 times in 3,935, each time on the row that it had damaged. The first guess, a race in the tap's queue, was wrong.

**Cause.** A watch checked the seals of a whole shard, and copied its rows afterwards. Rot in between was copied, and told as a change. The later repair found equal digests, and so never corrected it. Release 0.4.0 has the same code.

**Fix.** The shard is checked again once it has been read, and so is each page of a large row. Scans for checkpoints and exports compare a digest of what they read. A `get` checks its row just before it reads, and nothing keeps its answer.

**Test.** `RotTest.rotBetweenTheCheckOfAShardAndItsReadingIsNotHandedToAWatch`. The model test is unchanged, and then passed 10,414 times in a row.

**Cost.** A watch's scan computes each checksum twice.
