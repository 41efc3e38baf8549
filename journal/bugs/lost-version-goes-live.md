# What a table that is damaged on every origin still breaks (open)

**Found by** the simulator and by reading, while [the fix for damaged tables](table-damaged-on-every-origin.md) was tested, and by an independent attempt to break that fix.

**How it showed.** A held version's snapshot had a flipped bit on a lone origin, which restarted. After `rollout resume` the version went live and the sound one was retired.
The origin answered reads with 503, and a new subscriber did not load. Four more faults were shown only in tests:

- An export passes over a lost live snapshot, and takes an older version's cut at the same position.
- Nothing counts as lost while an origin is silent.
- Nothing reads the stored chunks while the table is in memory, so damage may be found only after every origin has restarted.
- A lost list of erased keys is not rebuilt.

**Cause.** A rollout asks only about subscribers, and `Export.find` does not ask why a snapshot is missing.

**Fix.** None has been tested. Three are left to try: a rollout takes a step only while some origin has the snapshot whole; an export is refused until the live snapshot has been cut again; and a majority that answers decides what is lost.

**Test.** Expected failures in `LostTableStoriesTest` and `LostSnapshotTest`.
