# Faults found in publishing

| Fault | Found by | Cause | Fix |
|---|---|---|---|
| An empty compressed payload threw an index error, not a refusal | Flipping bytes in an upload | zstd-jni indexes the array before it checks the frame | `Compression.unpack` refuses it first |
| Stamps a minute off passed when every tag but the counters was rewritten | The audit's error-rate test | Counters and set values shared one tally | They are judged apart; see [the audit](../seam-audit.md) |
| A sound Parquet file with a map column was refused at row 1,713 | Timing a 66 MB file; the small fixtures had one page a group | With a row limit, Hardwood 1.0.1 ends a nested column of several pages early | Row groups are picked by byte range; `pages.parquet` holds the case |
| Reading six Parquet files of 150,000 rows in one process peaked at 31 GB | The same run | Each reader decoded far past its own row groups, with no bound on how many did so at once | Byte ranges, and turns at half of the heap. Such files now read in a 1 GB heap |
| A sound Parquet file was refused if a map came before its column `key` | A new fixture, whose columns happened to be in that order | Hardwood 1.0.1 takes a bare name for the first leaf so named at any depth, and every map has a `key` | Columns are asked for by path; `batches.parquet` holds the case |
| `key, auto` in a CSV header published the tag `" auto"` | Reading samples rewritten as people type them | RFC 4180 keeps spaces | Such a header is refused |
| Right offset stamps were never confirmed | `WarehouseNightsTest` | A source with offset -1 has nothing to find, and counted as a doubt | It is in doubt only if the build holds some of it |
| A stamp a minute late was confirmed | The error-rate test, with keys scattered over 16 sources | Up to 59 telling rows could lie between stamp and fit, even if the source had no more | At most a tenth of those before the stamp |
| A failing follower was sent the same publish five times | `PublishCommandTest`, before the change was committed | Every attempt passed over the leader | Only the first does |

These were tried on a three-origin cluster of real processes, once each, and found nothing: killing the publisher during
the upload (its spill was gone a second later), and killing or freezing the origin that was taking it (the command moved to
another, after 15 s for the freeze, and one version resulted).
