# A host that ran out of heap cost a listener its events, with no `onGap`

**Found by:** An independent test of clients.

**How it showed:** `onChanges` jumped over 1,000 changes, with no `onGap` and no `onSwitch`.

**Cause:** An `Error` after the table had moved and before the event was queued. Nothing remembered the event. Telling of a gap
took heap too, and the listener's thread could itself end on an error.

**Fix:** Any such failure [ends the subscription's life](host-out-of-heap-doubled-changes.md), and every listener then gets
`onGap`. A gap is now a flag, which takes no memory. A listener that throws `OutOfMemoryError` gets one too, until it has heard it.

**Test:** `SubscriberFailureTest` ("before listeners hear") and `ListenerThreadTest.aListenerThatHadNoHeap…`. Both fail with the fix
taken out. The script that showed it now holds through 46 failed requests.

**Cost:** None beyond the reload.
