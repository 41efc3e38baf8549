# `follow --until-end` never ended at a wrong address

**Found by:** A review of what an earlier fix had cost.

**How it showed:** Given an address at which nothing answers, the command went on retrying until it was stopped.

**Cause:** A follower waits out any failure, and since it also does so at its first start, nothing told a wrong address from an outage.

**Fix:** With `--until-end` or `--send-erasures-back`, both clusters must first answer a call, within the usual 10 s. Later failures are waited out as before.

**Tried and dropped:** Nothing.

**Test:** `FollowTest.aFollowerThatIsToEnd…` ran into its limit of 60 s before.

**Cost:** Such a run fails if it is started during an outage of over 10 s.
