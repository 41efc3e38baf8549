# A lone origin that restarted with its clock a day ahead expired tags early

- **Found by** a review of the assumptions.
- **How it showed:** Tags with a day's `ttl` were gone for good after a minute's downtime.
- **Cause:** Only the wall clock told the downtime.
- **Fix:** The origin notes in `member/boot-clock` how the log's time stands to the boot clock, with the boot's id. Within one boot, the downtime is at most what that clock has measured.
- **Test:** `DowntimeTest`.
- **Cost:** A restart no longer takes up a corrected clock, or a pause of a virtual machine that the boot clock missed. That takes subscribers that agree, as for a running origin, or a reboot.
- **Not done:** Across a reboot [no fix is possible](../no-fix-is-possible.md). `LeaderClockTest` shows that.
