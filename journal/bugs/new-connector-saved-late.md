# A new connector was slow to save its first record

**Seen:** `WarehouseNightsTest` kills each connector within four seconds of its getting partitions. At a load average of 200 on 32 cores it timed out three times, and once more on purpose on two of those cores.

**Cause:** Most connectors died before they had saved a record. Timestamps in the loop showed what came first, one after another:

1. Its connections to the origins, which were opened by the first write.
2. One or two rounds of empty writes, which say that a partition is alive. They took 1 to 1.5 s on starved cores.
3. About half a second in the first fetch. The likely reason is that a consumer has one fetch open with each broker, which Kafka holds for 500 ms if its partitions are idle.

**Fix:** Connect before joining the group. Send no empty write for a partition that has records waiting. Ask Kafka to hold a fetch for 50 ms.

**Gain:** The median time from getting partitions to the first saved record fell from 1.51 to 1.18 s with the last two, in one run each at load averages of 94 and 73. That is weak evidence, and the first change was not timed alone.

It then failed four more times at such loads, always in its first night. The empty writes are now also left out for a source that has no epoch yet, and the topic is not described twice in a row. Neither was timed.

**Left:** The test's connectors spend three quarters of their lives starting, and it produces 2,000 records a second whatever happens. A machine that gives a cold JVM and three origins under 8,000 records a second still fails it.

**Tried and dropped:** Running the test with no other beside it. That eases a fault test.

**Since:** It has failed twice more in CI, once with only a soak on two other cores for company. Another run passed, with about 70 s of its 120 gone in the first night.
On three shared cores, a build from before the last work on speed was as slow as one from after it.

## Traced again

Each connector's life was timed, with copies of the test sharing a few cores of a busy machine. At 1.5 cores a copy, a connector needed 10 to 25 s to start, and got its first records 1.2 to 3.2 s after its partitions.
None of 14 saved one before it was killed.

| What held the first save up | Fix |
|---|---|
| The first fetch, decoding and encoding ran on cold code | With a backlog of 1,000 records, `Rehearsal` reads and encodes one poll before the connector joins its group |
| A round of contacts and empty writes still came first, as it was due at once | Both wait for the first records, for at most 2 s after a connector that read nothing gets partitions |
| The first fetch brought 1 MiB of each of 16 partitions | `fetch.max.bytes` is 2 MiB unless it is set |

The three were timed only together.

**Cost:** A connector with a backlog, or beside a frozen broker, joins up to 3 s later. One poll is read twice. A far broker gives 2 MiB a round trip.

**Gain, and what is left:** The first records now come about 0.1 s after the partitions are located. Two copies of the test shared three busy cores, twice. The old connector failed its first night, and the new one beside it passed.
Of two new ones, one failed at the end of its first night and one passed. Each that passed had the cores to itself once its neighbour had failed.
So the test still fails at that load. Each of its connectors uses about 4 s of processor to start, without the caches of `bin/tidemark`, and then lives for 2 s on average.
