# An export gave an older version's rows while the live snapshot was lost

**Found by** reading, while [the fix for damaged tables](table-damaged-on-every-origin.md) was tested.

**How it showed.** On a real lone origin, version 1 was cut at position 0 and version 2 went live there. Version 2's snapshot was damaged, and the next fresh one was not yet due.
`export` and `backup` then gave version 1's rows, and succeeded.

**Cause.** `Export.find` left out lost snapshots before it chose the newest version.

**Fix.** It chooses the version first, and then a sound snapshot of that version. With none it refuses with `state_gone`.

**Test.** `LostSnapshotTest.anOlderVersionsCutAtTheSamePositionIsNoSubstitute`, which was an expected failure. The case after it shows that an older cut is still exported where it is the right answer.
The script on real processes failed before the fix. With it both commands are refused, and the export gives version 2 after the fresh snapshot.

**Cost.** Such an export or backup must be run again.
