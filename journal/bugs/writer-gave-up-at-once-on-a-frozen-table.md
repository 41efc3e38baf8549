# A `Writer` gave up at once on a frozen table

**Found by:** An independent test of writers, connectors and builds.

**How it showed:** The leader stalled during a freeze. The write failed with `UnavailableException` within a second, so its caller could not know whether to send an increment again.

**Cause:** `Session` turned any refusal after an unanswered try into a doubt.

**Fix:** It first sends an empty write under the same number. If that is taken, no try can ever be saved, and the refusal stands. If the number is used, the request is sent again for its receipt. A doubt is reported only if that too gets no answer.

**Test:** `GivenUpWritesTest.aRefusalAfterAnUnansweredTryIsSettled`.

**Cost:** One or two more round trips, only after such a refusal.
