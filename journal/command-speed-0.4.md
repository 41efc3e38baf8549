# Timing every command again

`bin/rig timings` had last been run on 0.1. It now also covers tables, origins, slices, agents, watches, small builds, backups, `follow`, Kafka's formats and `s3://`.
[The figures](../docs/internals/timings.md) are those of ec5af280. They were not taken in turn with 0.3.0, whose rig lacks the new rows. Each run was cut off after 230 s, which was too short: the large `follow` never finished.

The trials below ran on a busy machine with 200,000 rows, so only their processor times mean much.

| Gap | Cause | What was done |
|---|---|---|
| `watch` of every row took 17.3 s, and a dump of them 12 | The launcher gave it the flags of a short command, with no optimising compiler | It has those of `export`. Its user time fell from 4.4-5.4 s to 2.6 s, in one run. It has not been timed again on an idle machine |
| `publish` of one object took 18.9 s, and of the same file 5.3 | The guess was the single connection. But SeaweedFS spends 3.2 s of processor on 263 MB, also for curl, which makes 16 s for this object | [Reading eight parts at once](../experiments/s3-read-ahead/README.md) took 3.6-3.8 s against 3.4-3.7, so it was left out |
| `export` took 9.3 s to standard output, and 6.8 with `-o` | The guess was a system call for each 8 KiB | A buffer of 128 KiB gave 2.4-2.6 s against 2.5-2.6, so it was left out |
| A dump took 12 s, and 4.6 in 0.1 | One thread unpacks, hashes and prints. Printing JSON is the largest part, and no method has a tenth | Nothing: more threads would take a bid server's cores |
| A million changes took `write` 11 to 16 s, and 5 in 0.1 | Probably the eight shared cores. Over 500,000 changes, compilers included, a new origin spent 30 us on each, a sidecar 18 and the command 13. It was not profiled | Nothing yet |

## A second look at dumps and writes

Profiles are of 200,000 rows on four busy cores. Times are of a million rows in three runs, with four clusters on 32 cores, and not in turn with the old code.
That host was busier: `POST /v1/read` and `/v1/export` took 1.1 to 1.5 times as long as before, or more. The rig now also times the demo, set-aside records, proofs, a followed file and the newer Redis commands.
It has no row for Redis on a Unix socket, or for the requests that only a command makes.

**A dump** spent half its thread on JSON, and half on unpacking and checking rows, which 0.1 did not have to do. Tags that need no escapes are now printed eight bytes at a time, and a second thread unpacks the next chunk.
The two were not timed apart. It took 6.7 to 8.1 s, against 12 before and 4.6 in 0.1: **still a miss**. The floor for two threads is the unpacking, about 6 s in the profile. More threads would take a bid server's cores.

**`write`** spent 16% of its time parsing before it sent anything, 12% preparing pieces while nothing was under way, and the rest waiting. It now parses on several cores, and prepares a piece while the last is saved.
**No gain was shown:** 15.0 to 20.5 s on new origins against 15.7, and 8.5 to 11.6 s on warm ones against 11.3. The origins set the time. A new leader spent 37 us a change:

| Part | % |
|---|---|
| Applying to packed rows, which every origin and host does | 23 |
| The compilers | 22 |
| Raft and its journal | 18 |
| Checks | 10 |
| Receiving, parsing and compressing | 8 |

| Not built | Why |
|---|---|
| Two pieces under way | It would overlap the last three parts. But the bookmark's rule that only a start of the input is ever saved would need proving again, and a pipe with no name has no such chain |
| Larger pieces | Other writers would wait longer behind each |
| `set-aside replay` in batches | It takes 16 ms a record, in three commits. Records must go in order, each with its own verdict |
