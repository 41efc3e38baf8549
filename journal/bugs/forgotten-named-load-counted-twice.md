# A named load that was retried after 10,000 later ones counted twice

- **Found by** a review of the promises that had been narrowed. A second reader rejected the claim that no fix was possible.
- **How it showed:** The origins kept nothing of an evicted bookmark, so its name looked new, and `write` saved every line again.
- **Fix:** An evicted load, finished or not, leaves a hash of 50 bits in `EvictedNames`. `write` looks there whenever a name has no bookmark, and asks. The set's 16,384 buckets are bookmarks themselves, so snapshots, backups and subscribers carry them in the formats that they had. A standby takes the union with its own, 250 buckets to a copy, and the way back sends them too.
- **At the limit:** A bucket holds 170 hashes, and the first fills after about two million names, or nearly four years of a load each minute. A full bucket cannot show that a name is new, so `write` refuses the names that fall in it. `--forget-oldest` answers for good, and still refuses the names that the bucket has.
- **Test:** `EvictedLoadsTest`, and `BookmarksTest` from `aLoadThatWasForgotten…` on. With every bucket full, real processes took a subscriber's backup in 2.5 s, restored it in 9 s, and started a standby in 7 s. No test covers the way back.
- **Cost:** One more request for each new name. Past 10,000 loads, a table's cursors grow by up to 16,384 bookmarks and 17 MB on every origin and subscriber. Fewer than one new name in 400 million is asked about by chance.
- **Limits:** No hash exists of a load that was evicted before `strict-rules`, and the `write` of 0.4.0 does not look for one.
- **Dropped,** on paper: having the ledger answer for an evicted name. That would protect the `write` of 0.4.0, but needs the feature, which a restored cluster holds back just when its loads are run again.
