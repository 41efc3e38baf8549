# A build on a standby or a restored cluster brought reverted values back

- **Found by** a model of reverts, and then shown on real processes.
- **How it showed:** A feed was reverted, and a standby took over. The warehouse job, which the primary would have refused, published the bad record with exit code 0. A reverted direct write came back from the standby's own log.
- **Cause:** A revert reaches another cluster only as rows.
- **Fix:** A copy or a backup names the reverted writers, and the first reverted offsets for which no job has answered. There a build gets `input_reverted` if it has those records, or lacks changes from before the copy. A job by offsets is asked once.
- **Weighed:** To mark a copy if a revert came since the last. That misses a standby that starts later and every backup, and asks a job that has answered. To void the changes in the standby's log takes their positions there, which nothing records.
- **Test:** `RevertAndFailoverTest`, and the script `build-on-a-standby-brings-reverted-values-back`.
- **Cost:** A field in the ledger and in `backup.json`, from `release-5-1` on. A job by offsets that lacks direct writes is asked once after a failover, however old the revert.
- **Not done:** A subscriber knows no reverts, so its backup names none. Nor does a standby hear of one without `follow --reload`.
