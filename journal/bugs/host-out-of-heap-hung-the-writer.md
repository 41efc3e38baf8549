# A moment without heap left a `Writer`'s futures open for good

**Found by:** An independent test of clients.

**How it showed:** After one failed request of the host, writes on a healthy cluster were taken, never sent and never answered.

**Cause:** An `Error` ended the sending thread or the courier's loop, or ate the courier's one timer. Only those kept the deadlines.

**Fix:** Neither thread ends on a failure. A request that meets one fails as `UnavailableException`, and ends its session. The
`Teller`, on a thread of its own, goes by the state of the requests in flight instead of by callbacks, and fails any that has no
answer a second past its deadline. The outbox changes whole or not at all: its `ArrayDeque` would have emptied itself if it could
not grow. After a failure the courier opens its lines afresh, and each call restarts a timer that was lost.

**Test:** `PipelineFailureTest.aWriteThatMeetsAnError…` and `OpenLinesTest.anErrorInTheCouriersTimer…`, which fail on the code
before. The script that showed it now holds through its 30 failed requests.

**Cost:** One more thread for each writer, which wakes four times a second. A request whose answer was eaten waits out its timeout.
