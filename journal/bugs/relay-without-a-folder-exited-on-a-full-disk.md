# A relay with no folder did not start on a full disk

**Found by:** An independent test of disk faults.

**How it showed:** On a full volume, a relay whose folder was gone exited. One with an empty folder started, and so did a subscriber.

**Cause:** Any failure to make the folder was taken for a wrong `--dir`.

**Fix:** Only a lack of permission, or a file in the way, is. After any other failure the relay goes on from memory.

**Test:** `NodeHostTest`, which fails without the fix.

**Cost:** A `--dir` on a read-only volume now gives a warning, and no longer stops a relay.
