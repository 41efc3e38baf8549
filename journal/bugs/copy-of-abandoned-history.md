# An origin on a copy of an abandoned history undid saved writes

**Found by** an independent test of the operator's tools.

**How it showed.** All origins went back to old copies. Later one was replaced from a copy taken before that. With a higher term it was elected, and 20 acknowledged writes were lost on all three. With equal terms it served another table for good. The safe start compares only log id, term and last entry.

**Cause.** Going back to old copies keeps the log id and is marked nowhere.

**Open.** No fix was tried, for lack of time.

**Test.** `known-issues/src/test/old-copies/copy-of-abandoned-history.py` is expected to fail.
