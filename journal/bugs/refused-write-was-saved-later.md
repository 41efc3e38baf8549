# A refused write was saved later

**Found by** an independent test of the core.

**How it showed.** The leader was paused with a write in its socket. `tidemark write` sent it elsewhere, got `not_a_number`, and said that nothing was saved. The row was mended, the origin woke, and the copy was saved. An HTTP writer met the same.

**Cause.** A refusal left no trace in the ledger, so the copy was checked afresh.

**Fix.** The ledger keeps a refusal that depends on a row, by sender and fingerprint, until that sender saves something else. Every copy gets it. A new run of the command has another fingerprint. For any other refusal after an unanswered try, the command says that the write may be saved.

**Tried and dropped.** The same rule was weighed for sources. It would bar a source for good from records whose row has been mended, as it has no number to fill. That stays a known issue. By its code the connector is safe: if the copy wins, its write without the record gets `wrong_offset`. `follow` is never refused for a row.

**Test.** `LateCopiesTest`, `MarkerTest`.

**Cost.** An HTTP writer that mends the row must fill the refused number, and send the changes under the next. The ledger keeps up to 10,000 refusals.

**Since 0.4.0** a source has [an attempt number](../source-attempts.md), and its refusals are kept too.
