# A nightly build undid an hourly one that followed a rollback

**Found by** an independent test of builds.

**How it showed.** A job took a cut and did not export it. The live version was rolled back, an hourly build deleted a user, and the nightly build brought her back.

**Cause.** Later builds were those between the cut's version and the newest. After a rollback no way leads from one to the other, and for an unread cut the check then returned at once.

**Fix.** They are now the builds that led to the newest version and not to the cut's. Those of changed rows are kept, or the build is refused.

**Test.** `LineageTest.aJobThatReadNothingKeepsAnHourlyBuildWhichFollowedARollback`.
