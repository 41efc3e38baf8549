# A limit of size is in the memory that hosts need

The limit was checked in bytes of text, against the live version, and by the worst case of writes under way. Each of those three gave a wrong answer.

## Rows that pack badly

| Option | Verdict |
|---|---|
| Count all that was written since the snapshot as unpacked | That was the plan. A busy table rewrites its own size between snapshots, so one of segments would seem six times as large, and refuse right writes |
| Keep the exact packed size in the store | It touches every place that makes or repacks a row, on every host's hot path |
| The memory of the origin's table | It has the staged and the kept version too |
| Sample the rows in memory | Chosen. Shards are random samples, and only origins and table servers pay |

The size is the larger of the old figure and nine tenths of the sample's. So growth still counts at once and in full, and the sample's noise moves no table that packs as its snapshot did.

A write near the limit cannot be packed to measure it, as the leader of a placed table has no dictionary. So a tag that is new to its row counts as text, and what it replaces counts by the table's ratio.

## Small rows

Counting them in every chunk would need a change in each packer. One chunk is already a sample of thousands, so only the first is counted, from its packed bytes.
