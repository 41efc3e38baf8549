# A leader without room for one more table never rolled a vetoed build back

**Found by:** An independent test that checked a record of clients' requests against the promises.

**How it showed:** The leader's disk was above its reserve, but too small for the rollback's table. The other two origins had plenty. Hosts still served the vetoed build 75 s after the halt, and `check` named no disk.

**Cause:** Only the leader builds that rollback, and it made way only once it was below its reserve. It tried again for ever. A fresh snapshot had the same fault, which keeps the log from being dropped.

**Fix:** A leader whose disk fails either job hands over to the ready origin that had most room when the attempt began, at most once a minute. A rollback that fails is one of its problems, so `check` tells of it where nobody has room.

**Tried and dropped:** The first fix took any origin with more room at the moment of the failure. An independent attempt to break it showed two tight origins of five passing the lead between them, as the failed build still took room.
On paper: letting followers build an overdue rollback too. A healthy one takes minutes at 10 GB, so they could not tell when, and each would write a table.

**Test:** `DiskRoomStoriesTest.aLeaderWithoutRoom…`, which fails without the hand-over, and `TableChoresTest`. The script holds, after 11 s, and so does its control. The one with two tight origins held in two runs of two. The tight origin then fills its disk with the new version, and says so.

**Cost:** One change of leader.
