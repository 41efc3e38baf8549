# Fixtures grow old

`ReleasedNightsTest` starts today's origins on folders that earlier releases wrote, and exports a cut that was taken then. It passed for two days,
and then began to fail now and then: "no cut holds position 42".

The folders were made on 2027-01-06 at 10:42. A cut lasts two days, and so does the log by default. From 10:42 on 2027-01-08 the origins were right
to drop both, which they do about five seconds after they start. The export raced that sweep. A pause of 15 s before the export brought the failure out.

| | |
|---|---|
| Old test | Origins with the default retention |
| New test | `--log-retention 36500d`, as the tests of later releases' folders already had |
| Why it is as strict | Every assertion is unchanged. The origins now keep what they kept when the folders were new |

To look for others of the kind, the tests that open released folders were run with the wall clock 1,000 days ahead (libfaketime), and a pause of 8 s after each start.
Two more would have failed from 2027-02-06 on. Each publishes with a stamp of its release, whose cut lasts 30 days, and such a stamp is rightly refused once its cut has gone.
Their origins now run with the wall clock set back to the day of the folders. No assertion changed.

A second reading found both as strict: only how the origins start has changed. The two tests of stamps are now skipped where libfaketime is missing. CI installs it.
