# A host with little memory and a small disk never took a rewrite

**Found by** an independent test of clients and disks.

**How it showed.** With room for one version in memory and 2.2 C of disk, it stayed on the old version for good, and as the canary held up the rollout.

**Cause.** The checkpoint, the day's log and the download did not fit together, and nothing made room for a download.

**Fix.** The log goes, and then the checkpoint. No image is written until the download has been loaded. A canary with no checkpoint may drain if the origins offer its version.

**Test.** `SmallDiskStoriesTest`, and `tight-host-with-small-disk-never-takes-a-rewrite.py`.

**Cost.** If the rollout is halted, such a canary downloads its former version. A snapshot that may not fit under the cap still needs the checkpoint, and is refused without room for both.
