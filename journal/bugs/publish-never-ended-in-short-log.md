# A publish had no result in the audit's `short-log`

**Found by** the audit, with seed 6017.

**How it showed.** One publish had no result in 120 s. There was no majority for part of that time, and the run shared its 6 cores with another run and a build.

**Cause.** Too few cores. Held to 3 cores, that seed failed in the same way in 2 of 2 runs, and `power` in 1 of 2. No command hung: each try ended by its `--timeout=30s`, said at which step, and
published nothing. The audit then tried again from the start, until its 120 s or its cut ran out. A build runs at nice 10, so that it never delays live changes. By `/proc/PID/task/*/schedstat`, its
threads ran for 0.01 to 0.3 s in each 10 s, and waited up to 9 s for a core.

**Fix.** None in the product. The manual says that a build gets only the time that is left over.

**Tried and dropped.** The first guess was [a damaged build](publish-waited-for-a-damaged-build.md), which looks the same. Building at the usual priority would trade the 5 s for a publish that has 6 hours by default.

**Test.** `taskset -c 0-2 python3 -m audit short-log --seed 6017` shows it. With its 6 cores it passes.
