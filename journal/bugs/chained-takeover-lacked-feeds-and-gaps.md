# A standby of a standby took over without the first primary's feeds and gaps

**Found by** an independent test of the operator's tools, by reading. An independent test of recent fixes saw the wrong advice.

**How it showed.** After its takeover, the third cluster had no continuous feed and nothing set aside, though the first had both. So staleness and `check` left them out.
At any standby, five truncated records were listed as `set_aside_there`, "offsets 0 to 4 … the table lacks them". The table had those, and sending them again would double them.

**Cause.** A follower read only the followed cluster's own feeds and counts, and a standby makes its primary's its own only when it takes over.
The entry is a count over all of a source's offsets, but its words named a range.

**Fix.** `GET /v1/following` gives what a takeover would bring, and the follower adds that to the cluster's own. The entry says that it is a count, that it includes truncated records, and where to find the offsets.

**Tried and dropped**, on paper. Taking the standby's own `truncated` records off the count: the primary's may have been dismissed, and other records would then go unmentioned.

**Test.** `OvertakeTest.butTakesThemOver…` and `RewindBacklogTest.aTakeoverDoesNotCallFor…` failed before. A source that a build started at the first cluster is carried the same way, with no test of its own.

**Cost.** One more request a round in a chain. A middle cluster of release 0.2.0 keeps nothing of this.
