# An hourly build's answer let a nightly one pass an unclean election (open)

- **Found by** an independent test of builds, with real Kafka.
- **How it showed:** An hourly job that read after the election rightly added `--force=reused`. The nightly job, which had read the lost record, was then not asked, and dropped a saved row.
- **Cause:** The check looked only past the highest offset of any stamp.
- **Failed attempt:** The ledger also kept how far whole builds had come. Its test failed, as a second hourly build was asked again. The cause was not found, and the change was taken out.
- **Test:** `UnreadRecordsTest.oneBuildsAnswerDoesNotCoverAJobThatReadBeforeIt` is expected to fail.
- **Left to try:** Ask every stamp that ends below the offset which the source had at the first answer. To ask every stamp past the election would refuse each night until seven more elections have passed.
