# A standby that stopped within a backlog missed a rewind

**Found by** reading: the restart by the author of an earlier fix, and the takeover by an independent test of the operator's tools.

**How it showed.** While the follower was down, the primary saved offsets 5 to 9, Kafka lost them, and the connector went back to 4. The follower was killed
after it had copied those records and before it was level. In tests of that story with an HTTP source, a new follower left the source at the lost offset, and nothing warned a connector after a takeover.

**Cause.** Each piece of a backlog brought the source's latest generation and mark. With the generation, a new follower took the rewind for copied.
With the mark, a connector took the lost records for those in their place. A connector also did not know a copied mark `adrift`, by reading.

**Fix.** A source's new generation is copied only once the copy is level with a look that had it (`Reaches`). Until then a source that moves gets the mark `copied:adrift`,
at which a connector asks where to start. The follower keeps the first such look, as behind release 0.2.0 a busy source is never level with the latest.

**Tried and dropped**, on paper. Keeping the old mark: an offset past the rewind would then be read twice. Exporting each batch's marks with the log would spare the question,
but release 0.2.0 would need it all the same.

**Test.** `RewindBacklogTest`. Its first three failed before. With real Kafka, run only after the fix, the connector asked after such a takeover, and saved 10 of 10 new records once it was placed.

**Cost.** After a takeover in such a backlog, an operator must place the partition. A connector that is started at the standby within it exits, and works once the copy is level.
