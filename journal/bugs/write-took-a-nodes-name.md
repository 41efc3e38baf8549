# `write` took a node's `TIDEMARK_NAME` for its `--name`

**Found by** an independent test of the clients.

**How it showed.** A killed load of 1,000,000 increments was run again with another pod's variable, and counted 1,024,966.

**Cause.** Every `--name` has the same variable, and the pods set it for their nodes.

**Fix.** The variable counts only for an input that has a bookmark under it. Otherwise a run passes it over, and a follower asks for `--name`.

**Tried and dropped.** Passing it over always was weighed. A follower of release 0.2.0 that was named by it would start from its first line, and those of several machines would share one bookmark.

**Test.** `WriteAndFollowTest.aNodesName…` and `aFollowerTakesTheVariable…`.

**Cost.** Who meant the variable must now pass `--name` for new inputs.
