# A listener heard of a switch before a view could be opened

**Found by.** An independent test of subscribers.

**How it showed.** In the only `onSwitch` of a start, `view()` threw `NotReadyException`.

**Cause.** Switches and changes were passed on before readiness.

**Fix.** None is passed on until then, and one `onSwitch` is sent on getting ready.

**Test.** Every story of `AdmissionStoriesTest` asserts it. The independent script failed on 0.2.0.

**Cost.** None.
