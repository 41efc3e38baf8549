# `write` forgets nothing silently

**Problem.** `write` doubled or skipped lines, with exit 0, in four ways. Reading and expected failures showed the first three, and a script on real processes the last.

- Past 10,000 pointers to followers, the oldest was evicted with no hash. So were followers' bookmarks, and the marks of loads with no name.
- Loads that were evicted before the hashes existed looked new, and an earlier `write` did not look for hashes.
- After 0.2.0, one `--again` answered for all later files.
- A late line in a rotated file older than the four tracked ones only raised the horizon.

**Choice.** Where the record is gone the gap still shows, so `write` asks.

| Question | Chosen | Dropped, on paper |
|---|---|---|
| Which evictions leave a hash? | All, under `release-5` | A longer list of kinds. The short list caused this bug |
| Does a follower that restarts ask about its evicted pointer? | No. The pointer leaves a second hash, of its name and target | Asking. With over 2,500 followers, most restarts would need a person |
| Where is it kept that no hash is missing? | In one bookmark, `EvictedNames.TRUSTED`. The ledger makes it when it first fills, and `--forget-oldest` does otherwise | A field of the ledger, which backups and standbys would need too. A mark of the gap, which no earlier backup has |
| Is the `write` of 0.4.1 refused too, though it looks for hashes of loads? | Yes, for new names in a full table. It does not look for those of pointers | Having the ledger look up the name, which misses the pointers too |
| How is a late line seen? | A plain, untracked file that is older than the live one has grown. At a start only its time can show that | Tracking more files: a note has room for 12. Asking about any changed file, which stops `copytruncate` with names that recur |

**Cost.** A named load of a file makes about 15 more small requests; this was not timed. Loads with no name now use up hashes too. An old rotated file that is touched while the follower is down is a question.

**What went unnoticed at first.**

| Gap | Change | Dropped |
|---|---|---|
| Finished loads of 0.2.0 are in no backup | A backup has one bookmark that stands for them. An earlier backup gets it when it is read, unless its log has every epoch from position 0, and so began after 0.2.0 | Asking after every restore of an earlier backup |
| A late line in a subfolder was seen only with times of birth, and beside a recorded file | Subfolders are searched every 2 s. With no births, whatever is no copy of a recorded file counts | Searching at every look: an archive can hold years |
| A compressor hid a late line by giving its file a new time | A running follower holds the old plain files open, and sees one grow though it has lost its name. The note keeps a print of the last 16 files that left it, so at a start any other new compressed file asks | Asking about every one. `OldFilesTest` showed a daily `gzip -c` stopping a follower that restarts daily |
| `--resume` read an old file again if it grew at a rotation, and its birth was unknown | A file whose name is older than all recorded ones must be moved away. No flag answers | Passing over it on `--resume`. Numbers can start over, and a real successor would be lost |

A table that a release before 0.5.0 restored from a backup of 0.2.0 has a log of its own, and nothing shows where it came from. Its upgrade note still applies.

**What an independent test changed.** Each of the first four doubled or skipped a line on real processes.

| Find | Change | Dropped, on paper |
|---|---|---|
| A restored table evicted pointers with no hash until it had `release-5` | It hashes as soon as its origins all can, as it holds the time | Doubting every new name after a restore |
| `--forget-oldest` in the middle of an upgrade also covered the evictions that followed | The answer is kept only once every eviction leaves a hash | Withdrawing it when the feature comes, which standbys would copy back |
| A late line's file was compressed before the follower looked | A compressed file asks if it kept a time past the horizon | Asking about every new compressed file, which stops followers after tools that keep no time |
| A late line came with a rotation, and `--resume` then read its whole file | A file that is older than all recorded ones is no successor | |
| A pointer that was evicted twice still named its first follower | Each new target gets a new name in the bucket | Asking whenever it had two, which would stop the right follower for ever |

**Tests.** `ForgetOldestTest`, `BookmarksTest`, `EvictedLoadsTest`, `ReleaseTwoLoadsTest`, `LateLinesTest`.
