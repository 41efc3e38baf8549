# A build by offsets did not bring back counters that an hourly build had wiped

- **Found by** an independent test of builds against a model.
- **How it showed:** A build of changed rows reset a counter of 100. A later whole build that lacked the increment had no counter. 0.4.0 got this right.
- **Cause:** The live count was trusted if the last whole build lacked the increment, whatever later builds had done.
- **Fix:** It is trusted only if each later build lacked it too, or their deltas show that they left the row alone.
- **Test:** `ExpiringBuildsTest.aCounterThatAnHourlyBuildWipedComesBackFromTheLog`, which failed without the fix.
