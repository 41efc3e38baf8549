# Does a subscriber's process keep growing?

A trial of 0.3.0 rewrote a table twelve times by changes, with new tag names and other row sizes each time. The table's memory levelled off, but the process went from 424 to 616 MB.
We tried to repeat that, with the JVM's native memory tracking. Each figure is anonymous resident memory less the table's.

| Load | At first | In the end |
|---|---|---|
| 16 builds that rename every tag, 100,000 rows | 329 MB | 335 |
| 8 such builds of 300,000 rows, on 0.3.0 | 321 | 325 |
| 7 such builds, with 2,000 changes a second | 343 | 344 |
| 22 rewrites by changes as in that trial, 60,000 rows at up to 8,000 a second | 335 | 367, level from the tenth |

In the last, compiled code grew by 8 MB and the committed heap by 10. What was live in the heap stayed near 20 MB. The table itself swung from 17 to 100 MB with the rows' sizes.

So we found no leak, and have not explained the 192 MB. Our guess is that the collector enlarged the heap under a higher rate than the busy machine could give us.
It gives heap back only after 30 s with no collection, or when old objects fill it.

## Four million changes

The soak ran too slowly to show a leak with each change. So we rewrote 60,000 rows 65 times, with new tag names each time, at about 14,000 changes a second.
Live objects were counted after a forced collection, in MiB.

| Rewrites | 1 | 17 | 33 | 49 | 65 |
|---|---|---|---|---|---|
| Live in the subscriber | 12 | 13 | 13 | 13 | 14 |
| Its anonymous resident memory | 322 | 350 | 352 | 354 | 338 |
| Live in the origin | 22 | 145 | 142 | 124 | 168 |

The subscriber keeps under a byte of heap for each change. The origin shows no trend once its windows are full, but it varies too much to rule out 10 bytes for each. It was one run.
