# An upgraded origin took those of 0.4.0 for silent

- **Found by** the first run of `.ci/check-upgrade`.
- **How it showed:** With one origin upgraded, a publish through it never ended. The fault was never released.
- **Cause:** A new field of the origins' pulse was read as required.
- **Fix:** It is optional.
- **Test:** `.ci/check-upgrade`, which failed twice without the fix.
