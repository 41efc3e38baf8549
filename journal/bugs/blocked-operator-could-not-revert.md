# A blocked operator could not revert her own mistake

**Found by** two independent tests, of reverts and of clients' records.

**How it showed.** She followed the runbook with the certificate that had written the wrong tags. After `writers block`, `revert` was refused.

**Cause.** A revert is a build, and was spared a freeze but not a block of its publisher.

**Fix.** A commit lists the names whose blocks stop it, and a revert lists none.

**Test.** `WriterNamesTest.anOperatorWhoIsBlockedCanRevert`.

**Cost.** It waits for `release-5-1`, as older origins would refuse the same entry.
