# A change that is newer than an erasure is set aside with no copy

**Found by:** The project's own records, and then on real processes an independent test of connectors.

**How it shows:** While the connector is stopped, a user is erased, and signs up again through the topic three seconds later. The record is listed as `erasure_undated`, and `set-aside replay` has no copy to save.

**Cause:** Nothing says whether a record in a backlog is older than an erasure.

**Fix:** In part. A running connector reads its partitions' ends twenty times a second. `ErasureDates` keeps the first reading after each erasure, and a record past it is saved, however far behind the other partitions are.
Before, the feed had to catch up as a whole. The readings are in the memory of one origin, so a feed that is behind sends them to the one that takes its writes. A new leader dates its erasures by its own first reading, which is later and so safe.

**What stays open:** A record that was produced before the connector's first reading after the erasure, as when the connector was stopped. The script still fails.
Take two runs in which the connector is down from 0 to 10 s and the key is erased at 5 s. In one, a producer with a right clock sends the record at 8 s. In the other, one whose clock is 4 s fast sends it at 4 s.
Kafka's log, the record's timestamp and every request to the origins are the same. The first must be saved, and the second would bring an erased user back.
So both are refused, and each offset is listed, so that someone who knows can send the record again from Kafka. It is lost only if nobody does so within the topic's retention.

| Option | Why not |
|---|---|
| Go by the record's timestamp | Producers set it, and the guarantees let wall clocks differ. A broker's timestamp has the same trouble with the broker's clock |
| Keep a copy | `replay --all` would then bring erased users back, and the copy would keep their data on the origins' disks |
| Have `erase` read the topic's ends | Erasures come over HTTP and from other feeds, which have no access to that topic |

**Test:** `ErasedBacklogTest.aRecordPastAnEndThatWasReadAfterTheErasure…`. `change-after-an-erasure-is-dropped-with-no-copy.py` is expected to fail.
