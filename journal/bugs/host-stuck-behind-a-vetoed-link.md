# A host never got past a version that it had vetoed, or that did not fit

**Found by.** Independent tests of subscribers, publishing and recorded histories.

**How it showed.** A host missed a bad version 2 and a mended 3. It staged the delta to 2, vetoed it, and began again, thousands of times; after a restart it never got ready. When 2 was too large, its retries displaced the snapshot of 3 every 10 s.

**Cause.** Vetoes and failures were tested on the goal of a route, not on its links. A snapshot under way gave way to the first link of a chain, and a dropped stage's memory still counted against the next.

**Fix.** `Admission` is one test for every link and every switch. No route leads through a version that did not fit. A snapshot under way is kept, and a stage waits until the last is freed.

**Test.** `AdmissionStoriesTest.aRestartTakesTheSnapshotRoundALink…`, and `.aLinkThatDoesNotFit…`, which fails without the fix. The scripts of the independent tests failed on 0.2.0.

**Cost.** Vetoes are kept in memory only, so a restart asks once more. The file `served` is format 2, without the veto.
