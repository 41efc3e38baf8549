# A moment without heap stopped an embedded subscriber for good

**Found by:** An independent test of clients.

**How it showed:** After one failed request of the host the subscriber never applied another change, and blamed its parent.

**Cause:** Netty logs what a task throws. With no heap the logging throws too, which ended the loop's thread, with its sockets
open. Nothing watched it. An error could also eat a timer, or vanish into a future.

**Fix:** `LastingLoops` end only when stopped, and pass on what escapes Netty. That, and an error in a socket, a timer or offloaded
work, [starts a reload](host-out-of-heap-doubled-changes.md), and the reason names the error. For an error that nobody reports,
`Stall` reloads a subscriber that stands still just after the heap ran out.

**Test:** `LastingLoopsTest` and `SubscriberFailureTest`, which fail with the fix taken out. `StallTest` checks the rule alone. The
script that showed it now holds through its 30 failed requests.

**Cost:** A server whose loop meets such an error now exits, where it used to go on without that loop.
