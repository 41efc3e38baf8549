# A lasting warning hid the problems that have no alert of their own

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** In `promtool`, with `TidemarkRecordsSetAside` firing, a delayed erasure raised no alert.

**Cause.** `TidemarkCheckFails` had only the verdict to go by, so it kept quiet beside any other alert.

**Fix.** The rule also fires on the new metric `erasure_delays`, whatever else fires, and on an origin's problem that no alert about origins covers.

**Test.** `alerts-test.yaml`.

**Cost.** One metric.
