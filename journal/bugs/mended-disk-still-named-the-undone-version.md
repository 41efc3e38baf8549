# A disk that had been mended still named the undone version

**Found by** an independent test of disk faults.

**How it showed.** Disks refused writes during a rollback, and were mended. A subscriber reported no problem and was stopped with SIGTERM. Restarted with no source, it served the undone build.

**Cause.** The file `served` was tried again only after about 10 s. That it was out of date was no problem in the status, and a clean stop did not write it.

**Fix.** It is a problem of the disk until it is written. It is tried each second, and when the subscriber leaves or closes.

**Test.** `RestartStoriesTest.aRollbackThatTheDiskMissedIsNoted…` failed both ways, and passes. The independent script, which can hold by luck, held once with the fix, as did its control.

**Cost.** On a hung disk, leaving waits up to 2 s for it. A crash within a second of the mending is still [the open case](restart-served-a-version-that-the-disk-could-not-disown.md).
