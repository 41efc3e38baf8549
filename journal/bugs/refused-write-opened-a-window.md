# After a restore, a refused write made a resent increment count for nothing

**Found by** a review of the design, and shown on real processes by an independent test.

**How it showed.** Another writer's reset of a counter got 400. The next resent increment was then saved with the amount 0.

**Cause.** The leader noted who opened a window while it prepared a write's check, and never took that back.

**Fix.** A write's windows are a draft. Later checks see it from when the write is proposed, and it is kept only if the write is saved.

**Test.** `ResentIncrementsTest.aWriteThatIsRefusedOpensNoWindow`, and the script `refused-write-makes-a-resent-increment-count-nothing`.

**Cost.** A small map for each write, only while the time is held.
