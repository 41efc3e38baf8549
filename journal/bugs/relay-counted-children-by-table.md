# A parent counted its children by table

- **Found by** a review of the code, as a known issue.
- **How it showed:** By reading: with 1,000 subscribers of four busy tables, a relay sent four times the frames that its thread is meant for.
- **Cause:** Each table spaced its frames by its own subscribers, and timed a round before a named table's frames had reached the sockets.
- **Fix:** `Audience` counts the subscribers of all busy tables, and a round ends one turn of the loop later.
- **Test:** `AudienceTest`. The timing has no test.
- **Cost:** Past 400 subscribers times busy tables, frames are further apart, up to 100 ms.
