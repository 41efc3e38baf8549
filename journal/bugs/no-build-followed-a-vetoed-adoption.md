# After the hosts vetoed a restored table, no good build reached them

**Found by:** An independent test of the embedded subscriber.

**How it showed:** The reviews refused a restored backup. The next build waited for a canary for good, and the whole fleet stayed cut off on the lost log.

**Cause:** A host that awaits adoption is no canary, and is offered only the live version, which it had vetoed.

**Fix:** While no subscriber is in touch on this log and one has vetoed the live version, a build needs no canary. Hosts still review it, and take it in the waves of `adopt`.

**Tried and dropped:** Making such hosts canaries was weighed. A report does not say in which log a veto was given, so one from the former log could halt a good build.

**Test:** `AdmissionStoriesTest.aFleetThatVetoesTheAdoptedTable…`.

**Cost:** That one build has no canaries.
