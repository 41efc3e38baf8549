# One budget of heap

## The problem

22 files sized themselves from the JVM's limit, each by its own fraction. On an origin with 4 GiB they came to 130%, or 155% with a list of erasures being read. Relays and hosts happened to stay under 100%.

## Options

| Option | Why not, or why |
|---|---|
| One pool that every use reserves from | Best use of the heap, but a flood of one kind could starve Raft. Each use would need a floor, and those are the shares again |
| One column of shares for all roles | It would halve what relays and hosts have for large batches, for uses that they lack |
| **A table of shares by role, with a test that each column adds up** | Chosen. Each use keeps its own way to wait or refuse |

An origin's shares fell for HTTP bodies (25% to 10), large batches (16.7 to 8), saved writes (15.6 to 10), and the log's windows (12.5 to 8), backlog (12.5 to 5) and opening (6.25 to 2). No benchmark was run on that.

## What failed

With a heap of 384 MiB, a tenth for HTTP bodies refused a legal write of 10 MB. That share now keeps up to 256 MiB for the largest write, so the sum holds only above 2 GiB.

A list of erasures is limited by the share of builds, but reserves none of it. Uploads to object storage still read the JVM's limit, as that module depends on no other.
