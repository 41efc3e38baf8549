# Old versions' stamps filled the heap and every Raft snapshot

**Found by** an independent stress test, as a lead.

**How it showed.** With 500 sources an origin's live heap grew by 66 kB a publish. At 10,000 sources, a thousand versions would take 1.3 GB.

**Cause.** Each remembered version kept an offset for every source.

**Fix.** Once a build can no longer be served, itself or through rollbacks, the next publish folds its stamp. It keeps a hash, which still tells a retry from another build, and the offsets that no later version has reached, which replays are checked against.

**Tried and dropped.** Nothing.

**Test.** `BasisTest`. It was not run at full size.

**Cost.** None. Versions within the retention still keep about 130 bytes for each source.
