# Tests that changed with the pace of frames

| Old test | Now | Why it is as strict |
|---|---|---|
| `StandbyTest.atTheLongestFrameIntervalNobodyAsksAndAFreezeIsStillCovered`, at the longest interval, which was 50 ms | `atALongFrameIntervalNobodyAsks…`, at 50 ms and at the new longest, 100 | At 50 ms its limits are the old ones. At 100 they are the same multiples of the interval |
