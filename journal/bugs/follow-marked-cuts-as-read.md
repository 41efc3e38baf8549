# `follow` made the seam audit refuse a right build

- **Found by** an independent test of standbys.
- **How it showed:** A build was refused as coming from a cut that no job had read.
- **Cause:** Every export or read of the log marked the cuts at its position.
- **Fix:** `follow` and `backup` say that they only copy, and mark nothing.
- **Test:** `PublishCommandTest.aCopyDoesNotMarkACutAsRead`.
