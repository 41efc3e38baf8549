# A revert left values that were written during a rollout

**Found by** a test of leads from reading the code.

**How it showed.** A build was held. A writer then overwrote two tags, and the origins stored a fresh snapshot before the build went live. The revert left both tags, and with `--over-builds` gave one the value from before the build.

**Cause.** The past has a version's chain as it was when it went live. So the build seemed to come after the bad changes.

**Fix.** Such a build acts where its delta was made, while that is kept. Without one it still acts at its snapshot, and the tags are named.

**Test.** `AncestryTest` in `publish`.
