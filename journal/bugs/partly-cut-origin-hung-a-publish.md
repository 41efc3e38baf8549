# An origin that reached only the leader hung a publish or a rollback

**Found by:** An independent test that checked a record of clients' requests against the promises.

**How it showed:** Of five origins, one follower was cut from the other three but not from the leader. It stayed ready, took a `rollback` or a `publish`, and was still
"waiting for the live table" after 75 s. Its patience is 30 minutes.

**Cause:** A build needs a majority to confirm its table's digest and to say that they store its chunks. [Only subscribers' reports went round a cut](dead-control-link-stalled-rollouts.md), so it heard two of five.

**Fix:** An origin passes on all that it hears to those who do not, under the speaker's name. Whoever reaches a leader therefore hears a majority. `check` and the choice of a new leader still go by what is heard directly.

**Test:** `PeersTest.anOriginBehindACutCounts…`, which fails if only reports are passed on. The script holds for both commands.

**Cost:** During a cut, a third origin also sends on two small frames a second for each. It is part of gossip format 3.
