# What the fixes of 0.3.0 cost

Each commit was timed against 9d193e5a, in turn on one idle 32-core machine, three runs each. [The benchmarks of that time](benchmarks-0.2.md#030-beside-020) have the command, and the final figures.

693d1cad checks each row that it reads. Freshness is within the spread of 0.2.0's or a few milliseconds over it. The refresh takes 5.9-6.7 s against 3.5-3.8, and a subscriber 9.5-10.2% of a core against 6.9-7.5.
Both have grown since 81529f17, on which the first three points below were taken.

- Freshness did not move, with relay faults or with the leader killed. The one run of 68 ms waited 58 s in all for its host's processors, against 3 to 39 s in the others.
- A 10% refresh of 300 MB went from 3.5-4.4 s to 5.1-5.9 s. The likely cause is the hashing of kept rows, which alone was measured at 0.45 s for 400 MB unpaced; a subscriber does it on half a core.
  It was not isolated.
- A subscriber went from 6.3-7.5% of a core to 7.9-8.6%. A write is now drafted before it is linked. That was not isolated either.
- The `Writer` was timed on d25929b9: about 4% less in each pair, which is inside the spread. An earlier timing, on 8585cf91, showed [a real fault](bugs/callback-kept-other-futures-open.md).
- Reads were timed on 930144eb, which checks each row. Medians in millions a second, 0.2.0 first: a match 1.79 and 1.45, with Zipf keys 2.60 and 1.58; a whole row 0.82 and 0.52,
  with Zipf keys 1.03 and 0.50; only finding it, with Zipf keys, 4.37 and 2.46. A million rows take 333 MB, up from 323.
