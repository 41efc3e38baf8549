# Object storage

**The problem.** Builds and backups live in S3, and each had to be copied to a local disk and back.

| Question | Chosen | Others |
|---|---|---|
| Where it plugs in | A bucket is a read-only `java.nio` file system, so every check of a build's folder applies to a prefix unchanged | An interface of our own would have gone through each of those checks. AWS's own provider stages what it writes in a local file |
| Writing | `DurableFiles` gives "whole or absent" for both: a rename, or a multipart upload | Committing in `close`, as a file system would: a compressor that fails closes its stream too, and would publish half an object |
| An object that changes | Its ETag is pinned when it is first seen, and every range asks for that one | A Parquet footer could otherwise be of one version and its pages of the next |
| Parquet | Ranges of 2 MB for each column | Whole row groups would take 128 MB of heap for each thread |
| Checksums | `Content-MD5` | The library's default, a trailing CRC, was refused by SeaweedFS 4.18 for some objects |

**A trap.** `Files.exists` answers false on any error. A store that did not answer would have hidden a `_SUCCESS` or a stamp, so the provider throws there.

**Not tried:** AWS itself, roles, and buckets in another region. Nothing was timed.

**A test that failed now and then.** Its set-up put 1,100 parts on all cores at once. In 3 runs of 12, SeaweedFS answered 500, and logged that the gRPC connection
which its requests share was closing. The product had not been called yet. The parts are now put one at a time.
