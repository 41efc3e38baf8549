# A clock that was behind the log passed `--max-downtime`

**Found by** an independent test of the origins' clocks, by reading.

**How it showed.** A lone origin with no NTP reboots with its clock an hour behind. The outage came out negative, which is under any limit, so it was believed to have taken no time. Expired tags were served, and a `ttl` that was written before the clock was set lost the length of the outage.

**Cause.** `Downtime.endMillis` had only an upper bound.

**Fix.** A clock that is over half a second behind the log leaves the time in doubt, until it is set. An origin on loopback that was given no limit still believes any clock, as the manual says.

**Test.** `DowntimeTest.butNotOneThatIsBehindTheLogUntilItIsSet`. It was not shown on real processes, as that takes a reboot.

**Cost.** If the clock is right and the log is ahead, the origin needs NTP, or must stay down until the clock has passed the log. A clock that is behind by less than the outage still shortens it, which nothing can see.
