# A lagging origin took a false proof

- **Found by** an independent test of the origins.
- **How it showed:** It had not applied a rewind, and the fleet understated its staleness.
- **Cause:** A proof was judged by whatever the origin had applied.
- **Fix:** The origin catches up first.
- **Test:** It was run on real processes only.
- **Cost:** One more entry, and its round trip, for each proof.
