# `restore --dry-run` skipped the plan, and the count of erased keys was wrong

**Found by** a review of the code.

**How it showed.** A subscriber's backup that needed a list passed the dry run. With `--erasures`, the summary counted the backup's own list, and nothing counted the keys that lost their rows.

**Cause.** The dry run planned only when it was given a list, and the summary was made from the backup.

**Fix.** Both make the same plan and print its counts, with `erased_since`.

**Test.** `ErasedRestoreTest.aDryRunMakesThePlanAndCountsTheListThatIsUsed`. Without the fix that fails.

**Cost.** A dry run of such a backup needs `--erasures` or `--forget-erasures`, as the restore does.
