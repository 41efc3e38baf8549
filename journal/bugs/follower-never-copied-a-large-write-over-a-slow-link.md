# `follow` never copied a large write over a slow link

**Found by** an independent test of recent fixes.

**How it showed.** At 2 Mbit/s to the standby, a write of 10 MB needs 41 s. It was not copied after 300 s and 75 MB.

**Cause.** A copy had 10 s, whatever its progress. Each retry also made a new `Courier`, whose lines were never closed, so the old transfers went on beside the new one.

**Fix.** The follower keeps one `Courier`, with the writers' allowance: the time in which pieces are seen to cross does not count.

**Test.** `SlowUplinkTest.aFollowerSendsItOnceAlthoughThatTakesLongerThanItWaitsForAnAnswer`, which fails without the fix.

**Cost.** None. An origin still gives one message two minutes. The Kafka connector keeps its 10 s, as it must go on polling; its writes are of 512 KB, or of one record.
