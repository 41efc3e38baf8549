# A subscriber whose disk hung never took another version

**Found by** an independent test of faults under load.

**How it showed.** It went on serving a build that was rolled back, and named no disk.

**Cause.** A download fell back on memory only when a disk call failed, and these never ended.

**Fix.** When none of a subscriber's calls has ended for 10 s, all fail, as do new ones until a trial write ends.

**Test.** `DiskTest.aSubscriberWhoseDiskHangs…`. With the fix taken out, it fails.
The case that showed it, on real processes, holds with the fix.

**Cost.** Such a subscriber takes its first new version 10 s late. It checks chunks on the bulk loop meanwhile.
