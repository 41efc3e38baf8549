# A relay deleted a snapshot before it had the next

- **Found by** an independent test of relays.
- **How it showed:** The origins went down while a relay fetched a fresh snapshot. No new subscriber could load.
- **Cause:** A relay kept only what the newest catalog named.
- **Fix:** `RelayOffer` keeps the last whole chain to the live version and its log, and notes it in the file `whole-catalog`. While the relay is cut off, its catalog names that chain, under the same revision. Subscribers take their primary's form of a revision, so they return to the origins' with it. A relay that never had the live version whole says that it is not ready.
- **Test:** `RelayOutageTest`.
- **Cost:** A relay holds two snapshots during the download. It gives the old one up if its disk fails or fills.
