# Reads of many keys, and the checksum's cost

The targets, over 86c4e4f4, were 1.3 times for finding a row and matching 20 tags, and 3 times in batches of 16. **Both are missed:** we have 1.2 and 2.1.

`bin/rig reads lookups --rows 2000000 --keys uniform --reads find,match,batch`, in millions a second with 2,000 changes a second flowing. Three runs of each release in turn, on an otherwise idle virtual machine:

| | 86c4e4f4 | Now | Medians |
|---|---|---|---|
| Find | 1.94, 2.05, 2.13 | 2.57, 2.50, 2.49 | 1.22 x |
| Find and match | 1.49, 1.38, 1.23 | 1.66, 1.71, 1.66 | 1.20 x |
| The same, in batches of 16 | | 2.95, 2.59, 2.87 | 2.08 x |

The targets are for 10 million rows, which we did not run.

## What each change gained

Each variant was loaded in one JVM beside 86c4e4f4, with 5 million of the rig's rows, even keys and no changes flowing. They took turns, and every answer was checked.
The figures are rates over that release's single reads, in three runs on an otherwise idle virtual machine. It took 755 to 781 ns.

| Variant | Find | Find and match | In batches of 16 |
|---|---|---|---|
| The new layout, with a seal of four lanes | 0.86, 0.87, 0.86 | 0.86, 0.82, 0.76 | 1.62, 1.22, 1.66 |
| And passed slots checked only on a miss, and a row's lines loaded before its seal | 0.95, 0.92, 0.95 | 0.96, 0.77, 0.99 | 1.95, 1.44, 2.01 |
| **And two later prefetches removed** | 0.96, 1.20, 1.20 | **0.95, 0.95, 1.07** | **2.06, 1.75, 2.05** |
| That, with a sieve of ids that has no branch: dropped | 0.96, 1.21, 0.95 | 0.93, 0.90, 0.91 | 1.86, 1.85, 1.88 |
| That, without loading the lines first: within the noise | 1.08, 1.09, 1.06 | 1.05, 0.82, 1.04 | 2.06, 1.49, 2.01 |

Damage is found as surely as before. The seal has 64 bits, and a search that finds nothing still checks the header behind each slot that it passed. We declined a parity byte in the slot and CRC32C, which are faster and weaker.

## The compiler's depth

The same code found a row in the cache in about 85 ns in one run and 170 in the next, against a steady 110 to 150 for the old release. The compiler's log showed a likely cause. An access to a `MemorySegment` is many calls deep, the
limit is 15, and past it each load makes real calls. Whether a load is that deep depends on the order of compilation, and the shared file had added a level.
The hot loads now use their `VarHandle` directly. Such failures in the log fell from about 70 for each copy of the store to 14. The table above is from before this change.

## A sieve with no branch, again

The first try above summed the codes' widths for every tag. The second keeps only a bit for each tag and its column, by `Long.compress`, and counts bits where a name matches.
Alternating in one JVM on a busy machine, a batched key went from 571 to 517 ns, and a single one from 1,286 to 1,201. Loading eight lines of a row, which helps in C, lost 5%.

## What is left

With its row in the cache, a lookup and match takes 250 ns, of which 85 is the lookup. Three times the old rate is 255 ns in all. So the batch is bound by the match's instructions, and by about 120 ns of misses that do not overlap, as Java has no prefetch instruction.

At 10 million rows we measured 1.06 to 1.30, and 2.1 to 2.3 in batches. A profile at 2 million, on a busy machine, explains both.

| | Waiting for the slot and the row | The checksum | Matching |
|---|---|---|---|
| A single read | 71%, in two misses of which the second needs the first. 0.3.0 has the same two | 4% | 12% |
| A batch | 43% | 10% | 29% |

## Rows with deadlines

They were read up to 25% more slowly than rows without, for a target of 5%. They are 1.9 times the size, about 13 cache lines against 7, and the checksum reads them all.

| Change | Effect |
|---|---|
| A batch loads the rest of each row once its header has come | 1,050 ns a key became 875 to 915, alternating in one JVM. Ordinary rows did not change |
| A view reads the exact clock only once in a tick of the kernel, unless the second is about to end. Attached views no longer read it to time their look at the path | Not measured alone |

Single reads now run at 0.83 to 0.96 and batches at 0.76 to 0.92, so the target is still missed, and the gain is within the earlier range. With every row in the cache the gap was as wide, which points at the bytes to check.
Closing it needs smaller deadlines, or a checksum for each part of a row.
