# `check` said OK while a stopped agent's readers had a frozen table

- **Found by** an independent test that followed the manual.
- **How it showed:** An agent got SIGTERM and did not return. Its bidders read an erased row, and the status did not list it.
- **Cause:** An agent deregistered like any subscriber, though its files stay readable.
- **Fix:** Its last report says that it leaves a file, and it stays in the roster. After a minute, which leaves time for a deploy, it shows as silent. Rollouts still treat it as having left.
- **Test:** `FleetStatusTest.aStoppedAgentIsMissed…`, and `TrustNightsTest`.
- **Cost:** An agent whose host is gone for good needs `tidemark forget`. Under a relay or leader of release 0.4.0 it deregisters as before.
