# Three tests that failed now and then

**`TrustNightsTest`** could not find its marked row on an origin for a quarter of its seeds. A file of chunks has a checksum after each block, so the search could not unpack a frame that spanned two. It would have missed a leak there too. `Traces` now also searches each such file without its checksums.

**`NamedStandbyTest`** waited for `strict-rules` on the default table, where its case needs it on the new one. It now waits for that too. Nobody has read either change a second time.

**`drop-during-large-write-leaves-its-rows`** could not run if a folder was deleted while it searched. It now passes over such a folder, as it did over such a file. That has no second reader either.
