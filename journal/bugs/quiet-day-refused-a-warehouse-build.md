# A right warehouse build was refused after a quiet day

**Found by** the project's own tests, and shown on real processes by an independent test of builds.

**How it showed.** An hourly build added a row, and no record came for some nights. The warehouse job left the row out, and from the fourth night it got `base_replaced`.

**Cause.** Such a row is kept as the hourly build left it. It was read from the last version before a whole build was merged into it, and only two retired versions are stored.

**Fix.** Since `release-5-1` the edits hold each row whole, and it is rolled forward from there. Erasure reaches them as it did their keys: they go when the log drops their position.

**Test.** `LineageTest.butNotIfTheEditsHaveItWhole`, which replaces a test that was expected to fail.

**Cost.** Edits take as much disk as their rows, unless the last whole build came from a cut. On a table with no writes they fill their 64 MiB sooner, and a job whose offsets have not passed the dropped ones is refused.
