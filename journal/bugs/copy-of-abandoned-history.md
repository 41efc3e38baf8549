# An origin on a copy of an abandoned history undid saved writes

**Found by** an independent test of the operator's tools.

**How it showed.** All origins went back to old copies. Later one was replaced from a copy taken before that. With a higher term it was elected, and 20 acknowledged writes were lost on all three. With equal terms it served another table for good. The safe start compares only log id, term and last entry.

**Cause.** Going back to old copies keeps the log id and is marked nowhere.

**Fix.** Entries carry their leader's epoch, and the safe start tells two histories apart: see [the decision](../abandoned-histories.md).

**Test.** `known-issues/src/test/old-copies/copy-of-abandoned-history.py`, `AbandonedHistoryScriptsTest`, three planted faults and the Spin model.
