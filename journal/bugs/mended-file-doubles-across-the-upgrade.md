# A file that 0.2.0 saved in part doubles if it is mended after the upgrade (open)

**Found by** an independent test of the operator's tools.

**How it showed.** The `write` of 0.2.0 stopped at a refused line. After an upgrade in place, the mended file was saved from its first line, with exit code 0.

**Cause.** A run finds its forerunners through `Relatives` and `EarlierRuns`, which 0.2.0 never wrote. Its bookmark is named by a hash of all the input's bytes, and holds only a line's number.

**Why it is open.** Nothing there ties the run to a path, a first change or any saved line. Asking whenever such a bookmark exists would stop every unrelated job, so it was not built. The changelog has the upgrade step.

**Test.** `EarlierReleaseRunTest`, expected to fail for the mended file. The same bytes go on.
