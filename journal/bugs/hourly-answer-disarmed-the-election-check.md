# An hourly build's answer let a nightly one pass an unclean election (open in part)

- **Found by** an independent test of builds, with real Kafka.
- **How it showed:** An hourly job that read after the election rightly added `--force=reused`. The nightly job, which had read the lost record, was then not asked, and dropped a saved row.
- **Cause:** The check looked only past the highest offset of any stamp.
- **Fix:** The ledger also keeps how far whole builds have come, and checks a whole build from there. The field is written only under `strict-rules`.
- **Test:** `UnreadRecordsTest.aBuildOfChangedRowsAnswersThatForNoWholeOne`.
- **Cost:** One more question for each election.
- **Left open:** The first whole build answers for all later ones, even if it is halted or rolled back, and the first build of changed rows for later ones of its kind. `norDoesAWholeOneForAJobThatReadBeforeIt` is expected to fail. A backup lacks the new field, so after a restore any earlier build counts as whole.
- **Left to try:** Ask every stamp that ends below the offset which the source had at the first answer. To ask every stamp past the election would refuse each night until seven more elections have passed.
