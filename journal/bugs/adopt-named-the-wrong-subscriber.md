# `adopt` named a subscriber of an older log or version

**Found by** two independent tests, one of backups and one that followed the manual.

**How it showed.** After a second disaster, a subscriber that had been away during the first had the highest position, and the runbook then lost everything since. An outdated subscriber tied with the others, and the fleet went back to an older build while `adopt` said that nothing was given up.

**Cause.** Subscribers were sorted by position alone.

**Fix.** They are grouped by log and version. A subscriber that is further than the freshest, and not known to be as fresh, is a group of its own, as it may hold changes that the origins had lost. One is named only if all other groups are outdated, or smaller and on older versions of the same log. Otherwise the groups are listed. The seed keeps the backup's version, and `adopt` says how many serve a later one.

**Tried and dropped.** Refusing an adoption when most subscribers hold another log than the seed's was weighed and not built: it would refuse the usual second `adopt`, for those that were away.

**Test.** `AdoptionTest`. The two cases that first showed the bug fail on 0.2.0, and now hold.

**Cost.** Where only a person can choose, `furthest` in the answer is null.
