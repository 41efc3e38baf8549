# `AWS_DEFAULT_REGION` was ignored

- **Found by** an independent test of leads from reading the code.
- **How it showed:** Requests were signed for `us-east-1`.
- **Cause:** AWS's command line reads it, and its Java library does not.
- **Fix:** It is read after `AWS_REGION`.
- **Test:** Run only on real processes, as a JVM cannot set its own environment.
