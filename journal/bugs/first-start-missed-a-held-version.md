# A connector's first start missed a version that was not live

**Found by:** An independent test of the latest fixes.

**How it showed:** A held version had a topic's 10 records, whose producer's clock was 20 s ahead. The connector started without asking, and they counted 20 once the version was live.

**Cause:** It looked their keys up in the live table only.

**Fix:** The origins also look for the keys in the snapshot of every version that can still be served (`KeySearch`), and the connector asks if one has any.

At first it only asked whenever a newer build than the live one could be served. That left out an older build that a rollback brings back, and asked about topics whose rows were all new.

**Tried and dropped**, on paper: asking whenever any other version can be served. That is nearly always, so a topic whose rows are all new would be refused too.

**Test:** `KafkaFirstStartTest.aFirstStartAsksWhileANewerBuildIsNotLive` and `aFirstStartAsksIfAnOlderBuild…`, which was expected to fail. Each covers both sides. The finder's script holds.

**Cost:** One more route, `POST /v1/versions/search`. A first start whose records change no live row has an origin read up to all of its snapshots, once for each 100,000 keys. That was not timed on a large table.
