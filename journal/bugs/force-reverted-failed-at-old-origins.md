# An origin of 0.5.0 refused the flag for reverted changes

**Found by** an independent test of the upgrade, before the release.

**How it showed.** A job that needed the flag at an upgraded origin was refused as bad JSON at an older one.

**Cause.** The words of `--force` travel in the body, which is read strictly.

**Fix.** This word travels as a parameter, which an older origin passes over. That origin then builds as its release always did.

**Test.** `LogAfterRevertTest` passes the flag. A run against 0.5.0 showed the rest.
