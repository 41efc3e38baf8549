# A merge made the nightly build undo an hourly one

**Found by** an independent test of builds.

**How it showed.** With no write between their cuts, an hourly build deleted a user and another team merged a score. The nightly build brought the user back.

**Cause.** The merge's export marked every cut at its position as having read the exported version.

**Fix.** An export marks only the cut that it names. One that names none marks each as read, but gives none a later version than its own. The first mark of a cut stands, and an export takes no other cut's version.

**Test.** `IdleCutsTest.anotherExportDoesNotMakeAJobPassForALaterOne`.

**Cost.** A job that exports with `--at` counts as having read its cut's version. If a whole build goes live between its cut and its export, it is refused.
