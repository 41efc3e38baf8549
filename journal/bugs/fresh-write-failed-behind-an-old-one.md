# A fresh write failed because an older one had timed out

- **Found by** an independent test of the origins.
- **How it showed:** It ended in `UnavailableException` with 23 s left.
- **Cause:** Its number skipped that of the lost write.
- **Fix:** Once all earlier requests have ended, their numbers are filled and it is sent again.
- **Test:** `GivenUpWritesTest`. `PipelineModelTest` caught a first version, which filled numbers whose requests were still on their way.
