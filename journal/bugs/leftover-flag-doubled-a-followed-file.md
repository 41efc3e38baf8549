# `--again` in a service's command line doubled a followed file

- **Found by** an independent test of earlier leads.
- **How it showed:** An editor saved the same lines, the service restarted, and a sum doubled.
- **Cause:** A flag answered whatever question came up at each start.
- **Fix:** Each start records its flag and its log. A flag is ignored if the last start had it too, or if a restore may have hidden that start.
- **Test:** `WriteAndFollowTest.aFlagThatIsLeftInTheCommandLineAnswersNoLaterQuestion`.
- **Cost:** One more bookmark for each follower. To give one answer twice running takes a start without it in between. A token for each question was not chosen, as it would break every script that answers with a bare flag.
