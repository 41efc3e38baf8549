# A right stamp by offsets reordered changes

**Found by:** An independent test of the nightly build.

**How it showed:** One source set a tag, and a second then deleted the row. The build held the second source and lagged on the
first. After the publish the row was back, and `consent=no` had become `yes`.

**Cause:** The changes that a build lacked were applied over it, and so after later ones that it held. Only increments commute.
`SeamPropertyTest` and the audit modelled the same rule, and so required the fault.

**Fix:** `Crossing` settles each tag by its last overwrite. If the build lacks that, the tag takes its value and all later
increments. Otherwise it keeps the build's value and takes the later increments that the build lacks. A row whose last deciding
change is a lacking delete is gone.

**Tried and dropped:** Three simpler rules were dropped on paper. Leaving out what a held change overwrites fails on a lacking
delete before a held `set_tags`. Applying held changes again undoes the job's corrections. Refusing would stop every night that
has two topics and a hot row.

**Test:** `SeamPropertyTest` now demands that a job which copies gives back the live table, unforced, and that one which corrects
changes only that. All 24 seeds failed without the fix (three by a race in the test's own log, since mended), and 150 pass with
it. The audit's model of a copied row looks at neither build nor stamp.

**Cost:** A build stamped with offsets groups its stretch of the log by row once more. No format changes.
