# A command went to another cluster that had one of its addresses (partly open)

**Found by** the work in `writer-wrote-into-another-cluster.md`, which left it open.

**How it showed.** In a test, `publish` was given three addresses, of which the first led to another cluster. It published there.

**Cause.** Only senders of changes compared their addresses. Other commands took the first that answered.

**Fix.** A command with several addresses first asks all for their log. Its requests name the log of the majority, or of all that answer. If they differ with no majority, it does nothing.

**Still open.** An HTTP caller, and a command whose only answering addresses have all passed on. A cluster with an authority of its own refuses them, and without credentials a node listens only on loopback unless told otherwise. For the rest no fix is possible: the same request, from a process with the same flags and files, is right if its user means the new cluster. Neither end holds anything that differs.

**Tried and dropped.** Only weighed: remembering each address's log on the caller's disk. A job in a new container has no such file, and a cluster that is made anew at its old address looks just like another's.

**Test.** `TakenAddressTest.aCommandKeepsToTheLog…`. The open case is marked `@ExpectedToFail` there.

**Cost.** One more request to each origin, and up to 2 s if a majority is frozen. A command that lives through a restore must be started again, unless it sends changes.
