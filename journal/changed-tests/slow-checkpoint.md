# A checkpoint that is slow to load

`SubscriberStoriesTest.theDeltaOnItsDiskOutlastsACheckpointThatIsSlowToLoad` began to download 6,388 bytes once small batches were compressed in the log.
They were sealed log, and not the delta: a read of the slow disk timed out, and the host fetched that log again by way of the same disk. Before, that download had timed out too.

A host now asks its parent directly for log that its disk holds but was too slow to give. It then loaded within the story's seven seconds, so the story no longer reached its trigger.
**The disk's rate went from 5,000 to 2,000 bytes a second.** Both assertions and the seed are unchanged, and the first requires that the host is still loading.
A reader who wrote neither change found it as strict. Nobody ran it at the new rate without the fix.

The same reader accepted [the change to `SmallBuildsNightsTest`](small-builds-and-the-past.md), which is looser in the one way that it states.
