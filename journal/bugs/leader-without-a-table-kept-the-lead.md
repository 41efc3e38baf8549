# A leader that could not open a table stopped that table

- **Found by** an independent test of the origins, and a review.
- **How it showed:** One unreadable folder at the leader gave `no_leader` at all three origins.
- **Cause:** Only open tables could make a leader hand over, or keep a preferred origin from asking for the lead.
- **Fix:** Origins tell each other which tables they have failed to open, or have not opened in 10 s. The lead goes to a ready origin that lacks fewer, and is not claimed by one that lacks more.
- **Test:** `TablesTest`.
- **Cost:** An origin of 0.4.0 does not say what it lacks, and counts as lacking nothing.
