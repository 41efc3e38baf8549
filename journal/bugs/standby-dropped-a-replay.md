# A standby dropped a replay

**Found by:** An independent test of the operator's tools.

**How it showed:** A partition's last record was set aside at the primary, and a connector at the standby saved later ones. The
replay never reached the standby, which served `consent=yes` as fresh. A replay during a reload by offsets was copied, and then
dropped by the new table.

**Cause:** Only a write below its source's last change was marked as repeated, so this one passed for a change that the standby
had. Waiting for a reload was one follower's own affair.

**Fix:** The ledger marks every replay, by a negative gap. Release 0.2.0 does not, so a standby also takes a change at an offset
that its copies or its seed passed with none. The commit of a followed table refuses it if a replay that its offsets claim was
copied since its cut, and the follower takes a new one.

**Test:** `AdmissionTest.theReplayOfASourcesLatestRecord…`, `anUnmarkedReplayIsCopied…` and `aFollowedTableByOffsets…`, which fail
without the fix.

**Cost:** If such a replay is its source's only write left in the log, a stamp from before its offset gets `log_gone`.
