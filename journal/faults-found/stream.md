# Faults found in the stream

| Found by | What happened | Cause | Fix |
|---|---|---|---|
| `FailoverTest`, 30 relays | The relays never settled into two levels | As the catalog grew, a relay's first choice kept changing. Spare connections filled its limit of five, and were closed only once the first choice had answered, which it had no room to dial | Dialling closes a spare |
| `OriginLogTest`, damage that nobody reads | An idle origin never refetched a damaged tail | Gaps were sought only below the end of what the disk held, and cutting the damage lowered that end | Seek them up to the head of a second ago |
| `SubscriberStoriesTest`, broken disk | An idle subscriber reported a broken disk after it had healed | Only the next write cleared the report | Keep one batch, and retry it |
| `CatchUpTest`, a burst past the links | Subscribers of working relays went to the origins | Old ticks were taken for a stalled parent, although batches were arriving | Look elsewhere only when neither comes |
| `CatchUpTest`, a crowd, 5 of 60 seeds | The origins sent the log twice | Fetched log could leave a small cache before the periodic write had put it on disk | Write it at once |
| `FailoverTest`, a batch that takes seconds | With polled standbys, a 4 MB batch no longer crossed a slow link in time | The child changed parents in mid-frame, and both sent it. The old one had been closed only by luck, as its tick looked old | Close a primary that is overtaken in a large frame |
| Hundreds of subscribers on too few cores | Starved children dropped standbys as behind, and dialled them again with a TLS handshake each | Dropping made room that was not needed: a parent that is behind is passed over anyway | Keep it, and go on polling |
| `QuestionsTest` | An empty compressed body threw an index error | zstd-jni reads the first byte without a check | Refuse it first |
| Reading the code, then `SegmentsTest` | After a full disk, a relay could not read part of the log that it had refilled, and asked upstream for it each time | A refused write left an empty segment in the index, which hid a later one that grew past its start | Index a segment only once it holds a block |
