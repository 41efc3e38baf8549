# A new file was refused as edited for its first line

**Found by.** An independent test of the changes to `write`.

**How it showed.** Of eight files of 20 increments that shared only their first line, seven were refused.

**Cause.** One matching sample was enough, as a sample covers several changes. Those at an input's start cover fewer, and the first only one.

**Fix.** One match is enough only if it covers four changes. Otherwise half of the samples must match.

**Test.** `WriteResumeTest.filesThatShareOnlyTheirFirstLineAreAllSaved` failed without the fix. The script then refused none.

**Cost.** A file that keeps only the first three lines of a longer one is a new input.
